# An `end` in an outage said that a resumed channel was suspended

**Found by** an outside test of [the change that gave ends one writer](../../decisions/ledger/one-writer-of-ends.md), which caused it. A channel was suspended in one outage of the money group, resumed, and ended in the next. The command and the API answered `suspended`, though the next encoder went on air.

**Cause.** A cell keeps an order until its floor has passed it, for gateways whose copies are older. The answer took every order that it kept, and so one that the catalog had lifted since.

**Fix.** An order counts only while the catalog lacks it.

**Test.** `TestAnEndIsNotAnsweredWithASuspensionThatTheCatalogHasLifted`.

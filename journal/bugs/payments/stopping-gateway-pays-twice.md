# A gateway that stopped in an outage paid a result twice

**Found by** a tester, on real processes. The last release has it too. A gateway that was cut off from the ledger got SIGTERM just after a result was handed in, and that result had two tickets that stood.

**Cause.** A gateway that stopped issued a debt's new ticket without waiting for the ledger to take the void of the first, since it would otherwise have lost the debt. That void was then never sent.

**Fix.** That case is gone. The debt is [kept](../../decisions/payments/kept-debts.md), and the ledger pays it only if it has the void. A stop first waits for earned debts, within the 3 s that it gives its workers' answers.

**Test.** `TestAnEarnedDebtIsPaidOrKeptAtOnceAndNeverLapses`.

**Cost.** Up to 3 s more at such a stop. Until the upgrade is final, a debt that is still unpaid then waits in its file, and is lost after an hour.

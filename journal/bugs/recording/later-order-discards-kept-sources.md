# An order after an outage discarded its kept sources

An outside test found it, with real processes.

**Seen.** A cell was out, and three encoders sent for 24 s and finished. 20 s later one channel was ended, one got a new key, and one had recording turned off. All their sources were discarded when the cell returned.
Two other tests saw the same with an `end` in an outage of the money group, and with a broadcast that began after a cell's own `end`.

**Cause.** A source carried a hash of its channel's terms, and a recorder compared that with the ledger's when it could next ask. A difference showed that there had been an order, and not when.

**Fix.** [Orders are dated](../../decisions/recording/dated-orders.md), and so is each source. It holds from version 9.

**Test.** `TestAnOrderLongAfterAnOutageCostsNoneOfItsSources`, `TestASourceIsJudgedByTheOrdersInForceWhenItCame`, and a planted fault in the simulation.

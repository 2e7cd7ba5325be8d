# The audit called a book unbacked that still waited in its cell's queue

**Found by** a run of `many-gateways-squeezed`, and traced by an outside test of overload.

**How it showed.** With a starved cell and `settle_s: 0`, P6 failed 26 times: "is not on the ledger". No book had been dropped.

**Cause.** A cell sells books from standby money, and hands them to the money group later. The audit accepts such a book only if a later inspection shows it, and the lab made its last inspection while the queue was full.

**Fix.** The last inspection waits until every live ledger node says that its queue is empty, for a minute at most. The audit's rule is unchanged.

**Rejected.** Letting standby money cover a book that never appears would also pass one that a gateway had made up.

**Cost.** A run that ends with a node paused takes up to a minute longer. Runs on several hosts, and simulated ones, do not wait.

**Test.** The finder's script, on real processes. `TestStandbyMoneyCoversABookUntilTheLedgerHasIt` is unchanged.

# A gateway that stopped or died dropped an earned debt

**Found by** a reading of the code, and then shown on real processes.

**How it showed.** A worker handed in a result for a dry account, at a gateway that had just been cut off from the ledger. The gateway got SIGKILL, or SIGTERM, and was started again. The account was funded. The job cost 41, and its worker got 0.

**Cause.** The result's first ticket was void, and its debt was only in memory. It waited there for the next second's sweep, for the ledger's answer to the void, for a book, or to become arrears. In an outage each of those lasts as long as the outage.
A gateway that stopped tried once, and forgot the rest. One that lived dropped an earned debt after an hour, and any beyond 256 to one worker.

**Fix.** An earned debt is paid in the scheduler's next tick. If it cannot be, it is [kept in a file](../../decisions/payments/kept-debts.md). A gateway that stops hands those to the ledger, and so does the next run. The two limits now apply only to debts that are not earned yet.

**Tests.** `TestAnEarnedDebtIsPaidOnceWheneverItsGatewayDies` runs the payer on the real money machine, and ends it at 13 points, with a dry account and a rich one. It then starts three times from the same old disk.
`TestAnEarnedDebtIsPaidOrKeptAtOnceAndNeverLapses` is for the scheduler. On real processes the worker now gets 41, with either signal.

**Cost.** A synced write of one small file when such a debt comes or goes. A new field in the ledger's log, so the ledger takes no debts until the upgrade is final.
A gateway that crashes and loses its disk still loses them. This fix [made a bug of its own](old-debt-file-pays-twice.md).

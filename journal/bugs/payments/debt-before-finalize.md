# A debt from before `upgrade finalize` dies with its gateway (open)

**Found by** a reading of [the fix that keeps debts](../../decisions/payments/kept-debts.md).

**How it shows.** While version 6 is active, a worker hands in a result whose first ticket is void. Its gateway cannot pay at once, keeps the debt in its file, and is killed. The next run hands the debt over, and the ledger ignores it. The worker gets 0 of 238.
`f416694f` kept no debts at all, so it loses this one too.

**Cause.** A file says only what may be owed. The ledger decides, from the voids that it did not take and the books that it has paid and forgotten. At version 6 it must keep just the state that the last release keeps, which has neither.

| Option | Why not |
|---|---|
| Believe the file | [That paid twice](old-debt-file-pays-twice.md). A void that was taken and one that came too late leave the same file, and the same record of the run. `TestAFileFromBeforeTheUpgradeWasFinalPaysNothingTwice` has the second |
| Remember them at version 6 | The two releases would make different states from one log |
| Keep the file until the upgrade is final, and pay a debt whose void it records as taken, within `receipt_rounds` | It could mend the case of a gateway that heard that answer, and died within an hour before `finalize`. It needs a second rule for what is owed. Not built |

**Test.** `TestADebtFromBeforeTheUpgradeWasFinalOutlastsItsGateway` is marked.

# A gateway on an old disk paid a late result twice

**Found by** a tester, in the [fix that keeps debts in a file](stopped-gateway-drops-an-earned-debt.md). Its kin came from a reading of the code, and the last from the simulation.

**How it showed.** A gateway was cut off until a void came too late, so the first ticket stood and was paid. It then restarted with its folder as it had been during the cut, and the ledger paid the debt too: 2 of 2 runs.

**Cause.** The ledger believed the file wherever it had forgotten the facts. It kept only a run's last answer, and took any later report to mean that the void was taken.

| Its kin | Outcome |
|---|---|
| A flipped bit in the file's book id | Paid twice |
| A file from before `upgrade finalize`, whose void had come too late | Paid twice |
| Arrears whose answer was lost, ordered again after a cut of an hour | Paid twice |
| A gateway that is away for an hour | Not paid |
| A dead run's void reaches the log after its successor's debts | Not paid |
| A debt that the ledger pays | Shown as luck on the statement, and not as issued |
| An account with arrears is deleted | It can never be funded, so only staff can pay them |
| A living gateway, cut off for a day, pays from a book that has expired | Not paid |

**Fix.** [The ledger decides what is still owed](../../decisions/payments/kept-debts.md#the-ledger-decides-what-is-still-owed), and tallies what it pays. It refuses that deletion.

**Tests.** `TestAnOldFilePaysNoDebtWhoseVoidCameTooLate`, the others of `oldfile_test.go`, and `TestAnAccountWithArrearsCannotBeDeleted`.

**Cost.** A number in each report, a few ids for each run in the snapshot, and about 150 bytes of log for each late result that was kept.

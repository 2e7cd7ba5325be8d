# A withdrawal that had been paid was cancelled after a restore, and paid again

**Found by** an outside test of upkeep.

**How it showed.** A withdrawal unlocked and was paid past a hole in the archives. The restore carried it over as unlocking, `account set-owner` cancelled it, and the owner withdrew again. Staff were told to pay 2,000,000 from an account that had 1,000,000.

**Cause.** Unknown was taken for no. A restored ledger shows every withdrawal that it has not seen unlock as unpaid, whether it was carried over or was waiting in the backup.

**Fix.** A withdrawal may be paid if its wait began before the last restore, or if a restore carried it over. The leader cancels such a one only if the request says `not_paid`. `set-owner` and a plain `cancel-withdrawals` list it and leave it.
The first half of that test follows from the rounds since the restore, and the leader makes the check before the log. So it holds at version 8 too. Only the mark on one that waited for a lost funding needs version 9.

**Options that lost.**
- Mark only those that the left-out rounds or the date say could have unlocked. Stale archives look whole, and a clock may be wrong, so neither proves that one is unpaid.
- Let `--id` alone cancel it, with a warning. The warning would come after the money was back.
- Never cancel one. A thief who steals a key and destroys the ledger would then be paid.

**Cost.** After a restore, staff must check their bank's records for each withdrawal that they want to stop, also for a cancellation that they enter again.

**Tests.** `TestAWithdrawalFromBeforeARestoreIsCancelledOnlyByWhoeverSaysThatItIsUnpaid`, `TestStaffCancelNoWithdrawalFromBeforeARestoreUnlessTheySayThatItIsUnpaid`.

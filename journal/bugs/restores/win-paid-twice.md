# A win was paid out twice

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of restores.

## How it showed

Books that were open in a backup were drawn, and their prizes withdrawn. The restored ledger drew them again with the same sealed seeds, and paid the same tickets. It also paid tickets whose voids had come after the backup.

## The cause

No book's outcome was logged, and the restored ledger went on settling books before it could know of any.

## The fix

Each prize and each returned book is logged. A restored ledger settles nothing until the release, and then only the books of which the logs said nothing. [The design](redo-forgets.md) has the rest, and the cost.

## Test

`TestABookThatWasOpenInABackupIsSettledOnce` and `TestAWinThatNoLogHasIsPaidAtTheRelease`, in `internal/ledger/money`.

# After a restore, a cheat's payers got no refund

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of the operator's tools.

## How it showed

A worker won 1,992 from an account. The ledger was restored and redone, and the worker was convicted within the hour. Its whole bond was burnt, and the account got nothing back.

## The cause

A refund follows the paid books that the ledger still remembers, which are the last hour's. A redo forgot a book at once if the backup lacked it, since none of its tickets could be redeemed. That overlooked the books' second use.

## The fix

A redone prize is remembered for what is left of its hour, by the date on its line. To keep each for a whole hour would have refunded prizes of any age, and held a day's books in memory.

## Test

`TestAConvictionAfterARestoreRefundsThePrizesThatWereRedone`, in `internal/ledger/money`.

## Cost

None beyond the books that the lost ledger held too. The backup's own last hour still counts after a restore, since its rounds go on from there. Those accounts did pay the cheat.

# A redo with a fuller log leaves deposit in the reserve

Found by a model-run test of restores. **Open.**

## How it showed

An account had a deposit of 1,000,000 at the backup. It was then given a reserve of 1,000,000, and withdrew that. Staff ran `redo --skip-missing` with a log that lacked the funding, and then `redo` with all logs, which listed no problem. The account had no deposit and a reserve of 1,000,000, so its channels were refused. The sum was right.

## The cause

`lend` keeps one debt for both funds, and `collectDebts` takes it from the deposit first, at the end of the first redo. The funding that comes later goes to the reserve, and nothing is undone. A payout that is redone before its withdrawal likewise takes all from the deposit.

## Test

`TestAFullerLogLeavesDepositAndReserveAsTheyWere`, in `internal/ledger/money`, is marked as failing.

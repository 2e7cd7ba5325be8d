# A redo with a fuller log leaves deposit in the reserve

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of restores. **Open.**

## How it showed

An account had a deposit of 1,000,000 at the backup. It was then given a reserve of 1,000,000, and withdrew that. Staff ran `redo --skip-missing` with a log that lacked the funding, and then `redo` with all logs, which listed no problem. The account had no deposit and a reserve of 1,000,000, so its channels were refused. The sum was right.

## The cause

`lend` keeps one debt for both funds, and `collectDebts` takes it from the deposit first, at the end of the first redo. The funding that comes later goes to the reserve, and nothing is undone. A payout that is redone before its withdrawal likewise takes all from the deposit.

## Why it is open

The cure is to keep the debt by fund, to collect it only from that fund while the ledger is paused, and to collect across funds at the release. A payout that was redone early would be taken again from the funds that its withdrawal names, once that comes. But an account has one number for its debt, and a node that starts from a snapshot between two redos must reach the same state. So this needs a new field in the money snapshot. No code was written.

| Idea without a field | Why not |
|---|---|
| Collect nothing until the release | The release still does not know which fund owes |
| Let a fund that was empty pay the debt from what comes in | It is a guess when both are empty, and every path that credits a fund would need it |
| Sort the logs in the command | The first `redo` has not seen the second's file |

Staff avoid it by giving the first `redo` all logs, or by restoring again when another turns up. Afterwards, a withdrawal and a new funding move the money back.

## Test

`TestAFullerLogLeavesDepositAndReserveAsTheyWere`, in `internal/ledger/money`, is marked as failing.

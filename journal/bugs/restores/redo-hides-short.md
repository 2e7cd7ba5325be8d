# A second redo hid a short withdrawal

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of restores.

## How it showed

A redo made a short withdrawal, and then stopped at a gap without printing it. The next run, with a fuller log, listed no problem.

## The cause

The shortfall existed only in the reply to the first try.

## The fix

It is a debt in the ledger, which every run lists and `show` prints. Gaps are looked for before any change is made, and a refused change is tried and listed again. [The design](redo-forgets.md) has the rest, and the cost.

## Test

`TestWhatAWithdrawalLacksIsOwed`, in `internal/ledger/money`. `TestReleasedChangeLogsAreRedone`, in `internal/ledger`.

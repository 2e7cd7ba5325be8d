# A payout whose withdrawal was lost swallowed a later one

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model's run of `TestARestoreLacksWhatAnEarlierReleaseWentOnWithout` with 1,500 seeds, at seed 1154. It was not shown on separate processes.

## How it showed

The logs lacked a withdrawal, and had its payout. They also had a later withdrawal of the same holder and amount, which was still waiting. After the redo that one was gone: its money was back in the balance, and its id was used up.

## The cause

A payout with no withdrawal is taken at once, and noted, so that a fuller log does not take it again. Any withdrawal of that amount used up the note, even one that was made after the payout.

## The fix

A withdrawal uses the note only if the ledger already has a change that was made after it. One that comes in order cannot belong to a payout that has been redone. This corrects a rule of money 5, which no release has.

The note does not say which change it is of, and the snapshot has no field for that. So a later withdrawal that itself comes out of order, from a second incomplete log, can still use it.

## Test

`TestAPayoutWhoseWithdrawalIsLostDoesNotStandForALaterOne`, in `internal/ledger/money`.

## Cost

None.

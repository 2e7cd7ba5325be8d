# `redo --reopen` took one withdrawal twice

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of restores.

## How it showed

A withdrawal of 1,000 was waiting at the backup, and was then paid. Staff restored and released too soon, so the restored ledger paid it too. Both ledgers showed 1,000 withdrawn. After a second restore and `redo --reopen` the account showed 2,000, and no problem was listed.

## The cause

A payout's line has only a holder and an amount. `redoPayout` finds no waiting withdrawal for the second line, concludes that the logs lack one, and takes the money anew.

## The fix

That conclusion was a guess. The ledger knows which changes it lacks, from the gaps in its lives and from the newest release that it has redone. If it lacks none that came before the payout, no withdrawal can be missing, so another life's payout has ended the wait. The line then moves nothing.

Staff may have sent real money at both payouts, and the ledger cannot know. So `redo` lists the line, as refused. The ledger still counts it as redone: a gap there would make the next such payout look as if its withdrawal were missing.

This corrects a rule of money 5, which no release has. A raft log that holds such a redo now replays to one withdrawal.

Deciding it in the command was considered, since that sees every log. But it does not know which withdrawals wait, and has no way to mark a line as done.

## What is left

Where the ledger is not sure, it takes the money as before, so that none is made. That is so if any change is missing. It is also so if a later life's release was redone first, as when two restores were released too soon and a plain `redo` came before `--reopen`.
The cure is a payout line that names its withdrawal's id, which changes the change log and the snapshot.
`TestAWithdrawalThatTwoLivesPaidIsTakenOnceThoughTheLogsHaveAHole` and `TestAWithdrawalThatTwoLivesPaidIsTakenOnceThoughALaterReleaseIsRedoneFirst` are marked as failing.

## Test

`TestAWithdrawalThatTwoLivesPaidIsTakenOnce` and the seeded `TestReopeningTakesEachWithdrawalOnce`, in `internal/ledger/money`. `TestAPayoutIsTakenThoughAnEarlierLifesWithdrawalIsMissing` guards the other side.

## Cost

The line is listed only by the `redo` that meets it, so one that is cut short may not print it.

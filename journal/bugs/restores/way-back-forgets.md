# After a way back, a redo made nothing and found no problem

Found by a model-run test of the operator's tools, on the change log that had just been rebuilt.

## How it showed

Staff went back to `21d8135` by the backup. Its `redo` said `Problems: 0`, with a payout back in the deposit and a revoked key at work. The new `redo` against that ledger even counted nine changes as redone.

## The cause

The old program takes a line with a new field for a torn one, and no later line showed it the gap. The old ledger ignores the new request's changes, and its empty reply looked like success.

## The fix

The new `redo` refuses a ledger that names no lives. Each life after the first begins with one line that the old program can read, whose serial is far ahead, so it stops at the gap.

The old ledger cannot be given the changes: it has no command for a prize, a ban or a new channel. So a way back is a return to the backup, as it always was, and the guide now says what that leaves to do.

## Test

`TestAnEarlierReleaseSeesThatItCannotReadTheLog`, in `internal/ledger/changelog`. The refusal by the new `redo` was run against a real `21d8135`, and has no test.

## Cost

One line for each upgrade and restore.

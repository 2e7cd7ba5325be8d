# An owner escaped staff's limits while the ledger was paused

Found by a model's reading of restores, and shown by a test.

## How it showed

Staff capped a channel after the backup. Between the restore and its redo, the owner set 9,000 kbit/s. The redo brought that down to the cap, but the next restore of that backup did not.
The test showed two more ways that took only one restore: raising a priority that staff had lowered, and creating a channel before the account's limits were back.

## The cause

The owner's request was judged by the backup's limits. The redo then tried to put that right, for three settings, if they were set in the present life, and logged nothing of it.

## The fix

Until the release, only staff may create a channel or change its settings or ladder. The correction is gone. An owner can still rotate a key, or end or delete a channel.

Correcting every channel at the release was weighed. It cannot tell a channel that an owner created from one that staff did, and only the first takes the account's limits.

## Test

`TestAnOwnerCannotEscapeACapThatIsYetToBeRedone`, in `internal/ledger/money`, now with all three ways and a second restore.

## Cost

Owners and customers wait for the release, before which nothing can be broadcast anyway.

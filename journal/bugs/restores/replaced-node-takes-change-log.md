# The guide to replacing a node threw its change log away

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model's reading of the guide.

## How it showed

It said to delete the old node's folder, or wipe its disk. A node that copies the ledger from a snapshot logs only what follows that. So once every node had been replaced, no log reached back to an earlier backup, and `redo` could only list the changes as missing.

## The cause

The guide was older than the change log.

## The fix

It now says to save the old log, and to take a new backup.

## Test

None, since only the guide changed.

## Cost

None.

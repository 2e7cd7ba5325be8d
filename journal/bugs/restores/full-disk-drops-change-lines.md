# A full disk dropped lines of the change log

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of upgrades and restores, of which only the bug's name was kept. So this is the fault that reading found under that name.

## How it showed

In `21d8135`, a node that could not write a line logged an error, confirmed the change, and counted the line as written. If all disks filled together, no file had it, and a redo could not know.

## The cause

The log took a failure for one node's own trouble.

## The fix

[The new change log](redo-forgets.md) had cured it. A node that cannot write confirms nothing more, takes no snapshot, and stops. Its next start writes the lines from the ledger's own log.

## Test

`TestANodeWhoseChangeLogIsFullStopsAndLosesNoLine`, in `internal/ledger`. It fails if the write's error is ignored.

## Cost

None beyond that of the new log.

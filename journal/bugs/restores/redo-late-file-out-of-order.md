# A change log that was found late undid later changes

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of upgrades and restores, of which only the bug's name was kept. So this is the fault that reading found under that name.

## How it showed

In `21d8135`, staff redo one node's log past its gap, and then find the file that has the gap. Its older stream key or suspension was made after the newer, and stayed.

## The cause

A redo made each change that it had not made yet, whatever had come after it.

## The fix

[The new change log](redo-forgets.md) had cured it. While the ledger is paused, each setting carries the stamp of its newest change.

## Test

`TestAFileThatComesLateUndoesNothing`, in `internal/ledger/money`. It fails if stamps are ignored.

## Cost

None beyond that of the new log.

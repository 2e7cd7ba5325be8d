# A repeated redo deleted a new channel

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of restores.

## How it showed

A redo refused the deletion of a channel that the backup lacked. Staff created the channel again, and a second run of the redo deleted it.

## The cause

Nothing said that the channel was newer than the change. In the same way, a redo put an old stream key over one that was set just after the restore.

## The fix

Each setting that is changed while the ledger is paused is stamped with its change, and an older change passes it over. [The design](redo-forgets.md) has the rest, and the cost.

## Test

`TestARedoNeverUndoesALaterChange`, in `internal/ledger/money`.

# A redone overturn also pardoned a later verdict

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run attempt to break the fixes of restores.

## How it showed

A worker was banned in the backup, was pardoned, and cheated again. The new verdict reached the restored ledger before the redo. Afterwards the cheat was active, and its dispute was closed.

## The cause

The paused ledger still had the old ban, so it took the verdict for more evidence in that case, which the redo then overturned. It was the third answer of a paused ledger that a redo made untrue, after [the worker](verdict-dropped-in-restore.md) and [the engine](verdict-dropped-on-a-new-engine.md).

## The fix

A paused ledger takes no verdict at all, and says to try again. Referees keep theirs on disk.

## Test

`TestARedoneOverturnPardonsNoLaterVerdict`, in `internal/ledger/money`. `TestAVerdictWaitsForItsWorkerToBeRedone` now convicts after the release.

## Cost

Such a ban waits for the release. Nothing is broadcast until then, and the referee tells the gateways itself.

# A second restore brought back changes from before the first

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of restores.

## How it showed

A redo refused a new stream key and a deletion, since their channels were lost. The owner made both channels again. After the next restore, the redo made those old changes to the new channels, and listed no problem.

## The cause

The ledger did not record how far it had redone a life. Only request ids stopped a repeat, and a refused request has none remembered.

## The fix

The ledger records what it has of each life, and a release closes all earlier ones. Channels are no longer lost, and a logged change names its channel's account. [The design](redo-forgets.md) has the rest, and the cost.

## Test

`TestAReleaseClosesWhatWasNotRedone` and `TestARedoNeverUndoesALaterChange`, in `internal/ledger/money`.

# A hung change log kept a node from stopping

Found by a model-run test that hung the syncs of a leader's change log. [The handover](second-disk-stops-network.md) held: the first funding took 3.1 s, and the next 0.1 s.

## How it showed

The node ignored SIGTERM until it was killed. From reading, it would also have kept its last figure for the free space of its own folder, and gone on taking evidence while that filled.

## The cause

Closing the log, and any snapshot under way, waited for the sync without end. One loop asked both disks for their free space.

## The fix

Once the node is stopping, a write that has been out for 10 s fails the log, and the node exits with that error. The first form dropped the error, and a later test saw it exit 0. Its lines are in the ledger's own log, which writes them again at the next start. Each disk has a loop of its own.

## Test

`TestAHungDiskDoesNotKeepANodeFromStopping` in `internal/ledger/changelog`, `TestANodeThatStopsWithAHungChangeLogSaysSo` in `e2e`, and `TestAFolderThatFillsIsSeenThoughTheChangeLogsDiskHasHung` in `internal/ledger`.

## Cost

None.

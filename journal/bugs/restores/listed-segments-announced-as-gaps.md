# A restore announced listed segments as gaps

Found by a tester.

## How it showed

The webhook got `segment.gap` for every position that a live channel had listed since the backup.

## The cause

A gateway sent its waiting notes to the restored ledger, which took all positions since its backup for lost. Positions that the backup had as pending became gaps by themselves, at the first tick.

## The fix

No gateway of the lost ledger [reaches the restored one](gateways-serve-lost-playlists.md). A group's first entry drops what was pending before its clock moves, and the group refuses all segments of a broadcast from before the restore.

## Tests

`TestNoSequenceFallsAndNoListingBecomesAGapThroughRestores`, in `internal/ledger/playlink`.

## Cost

Segments that were sent while the ledger was lost get no gap events. The broadcast ends as `lost`, and the next begins with a discontinuity.

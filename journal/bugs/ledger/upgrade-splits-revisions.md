# After an upgrade, replicas counted a playlist's revisions differently

Found by a model-run test of upgrades and restores, of which only the bug's name was kept. So this is the fault that reading found under that name.

## How it showed

Each release's random transcripts were recorded, with a snapshot after every step, and replayed by today's code. For `19020d4`, 207 of 300 gave another revision than the snapshot had. Nothing else differed, and nothing at all for `586289e` and `21d8135`.
A gateway ignores a change whose revision is not above its copy's. So under a leader with a lower count, its playlist stands still until the count has caught up.

## The cause

`586289e` began to count a new broadcast as a change, also when it replays an older log. Replicas take their snapshots at different places, so each replayed a different number of those.

## The fix

Each epoch of log version 5 raises every channel's revision to at least 2^40, where new channels now begin. Replaying the old log by the old rule would not have mended replicas that have split already.

## Test

`TestReplicasAgreeOnRevisionsWhereverTheirOldSnapshotsWere`, in `internal/ledger/playlist`.

## Cost

One pass over a group's channels at each election. Not measured.

# A ledger that was grown from one node split on an old disk

Found by a model-run test of the ledger's disks.

## How it showed

The first node of a ledger that had grown to three came back on a disk from when it was alone. It elected itself, and confirmed fundings that the other two never had. Once, nine that all three had confirmed were lost.

## The cause

A node that starts asks the members that its disk names. This disk named nobody else. The simulator never went below three members.

## The fix

A lone member waits for an answer from every other address in its network file, and half a second for any node that dials it. If one knows of later members, the disk is outgrown.
It cannot be caught up like another old disk, because a lone node may have committed under terms that the others have used too. So the node moves its log aside, and starts again on an empty one.

## What is left

If the network file is as old as the disk, and no other node reaches it in that half second, the node sees just what a ledger of one sees. That one must serve, so no rule can stop it.
It stops as soon as it hears of the others.

## Tests

`TestScriptADiskFromWhenItsNodeWasAlone` and `TestSmallClusters` in `internal/raft/sim`, `TestADiskFromBeforeTheLedgerGrewIsGivenUp` in `internal/raft`,
and `TestANodeWithADiskFromWhenItWasAloneCopiesTheOthers` in `internal/ledger`.

## Cost

A ledger of one starts half a second later. One that was shrunk to one node waits at its next start, until the removed nodes are taken out of its `network.json`.

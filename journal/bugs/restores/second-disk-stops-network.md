# A hung change log on the leader stopped the network

Found by a model-run test of the operator's tools, on the change log that had just been rebuilt.

## How it showed

The leader's second disk hung. No segment was listed and no round drawn, until the node was killed. If only its syncs hung, every command of staff's failed while `status` said healthy.

## The cause

The line was written inside `Apply`, under the machine's lock. Raft timed only its own disk, so the node went on leading.

## The fix

A goroutine of its own writes and syncs the file, and only a caller who is owed that sync waits. A write that is out for 2 s counts as the node's slowest, so the node hands over if a peer is better off, and reports a hung disk.

Stopping the node was simpler. But second disks that share a server hang together, and gateways need none of them.

## Test

`TestAHungDiskHoldsUpOnlyThoseWhoAwaitIt`, in `internal/ledger/changelog`, and `TestScriptALeaderWhoseOtherDiskHasHungHandsOverIfThatHelps`, in `internal/raft/sim`.

## Cost

The file is synced after each batch of lines, where it was once a second. Up to 64 MiB of lines wait in memory, and past that the node stops.

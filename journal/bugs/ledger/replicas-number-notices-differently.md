# Replicas numbered one moment's notices differently

Found by a model-run test of the ledger's restarts.

## How it showed

140 encoders died at once, after one ledger node had restarted from a snapshot. The leader changed while their events were being delivered.
15 to 19 broadcasts got no `broadcast.ended`, and about as many got it twice.

## The cause

The timer heap compared only times, so channels that were due in one millisecond left it in the order of its layout. `Restore` fills the heap from a map, so the layout differed
on each node. Notices are numbered in that order, and a gateway confirms them by number. The next leader dropped notices that nobody had sent.

## The fix

The heap breaks ties by the channel's name. Filling it in order of name would not have done: a node that never restarted has a layout that follows from its whole history.

An old log with such a tie had no one state to replay to. It now replays to the same on every node.

## Tests

`TestReplicasNumberTheNoticesOfOneMomentAlike`, and the [twins](unused-channel-hangs-ledger.md) of `TestAReplicaRestoredAtAnyMomentGoesOnLikeTheOthers`, in `internal/ledger/playlist`.

## Cost

One comparison of names for each tie. Not measured.

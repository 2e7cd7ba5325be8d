# A channel that never broadcast hung every ledger node

Found by a model-run test of the ledger's restarts.

## How it showed

An owner deleted a channel that had never been on air. Suspending or ending one did the same. Once its playlist group had taken a snapshot, every node that loaded
it spun on one core, never became ready, and ignored SIGTERM. An empty folder got the same snapshot from its peers, and a backup held it too.

## The cause

A replica had two ways to its timers. `Apply` kept a channel that has only a bar off the timer heap, by returning early from `settle`. `Restore` put every channel on the heap,
and `nextDue` gave this one a silence that ends at one minute. `Apply` then settled the heap's first channel for as long as it was due, and the same early return left it there.

## The fix

`nextDue` alone says when a channel is due, from its state, and says never for one that has not broadcast. Both ways end in it.
No stored byte changed, so folders and backups that hold such a channel open.

The property test had restarts, and missed this because it never sent a bar. Its successor draws from every operation, restores a twin before each batch, and runs all twins
three minutes past the last. It compares their timers, outcomes and snapshots.

## Tests

`TestAChannelThatWasSuspendedBeforeItEverBroadcastSurvivesASnapshot` and `TestAReplicaRestoredAtAnyMomentGoesOnLikeTheOthers`, in `internal/ledger/playlist`.

## Cost

None.

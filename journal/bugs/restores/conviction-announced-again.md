# A conviction was announced again after a restore

Found by a model's reading of restores, and shown by a test.

## How it showed

The webhook took `worker.convicted`. After a restore and its redo it got the event again, under an id with the restore's mark, so it could not drop it as a repeat.

## The cause

Gateways report every conviction whose bond is held, and the playlist group drops those that it has announced. The restored group had forgotten them.

## The fix

Nodes log each conviction that the webhook has taken, [as they do starts and ends](events-through-restore.md), and `redo` gives them to the groups. One that was never taken is still sent.

## Test

`TestAConvictionIsNotAnnouncedAgainAfterARestore` in `e2e`, and `TestARestoredGroupAnnouncesOnlyTheConvictionsThatTheWebhookHasNotHeard` in the playlist package.

## Cost

One more line of change log for each conviction.

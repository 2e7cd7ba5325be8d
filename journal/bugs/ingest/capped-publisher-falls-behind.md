# A cap on the bitrate put a publisher seconds behind

Found by a model-run test of encoders. The cure for [refused senders](refused-encoder-fences.md) had caused it.

## How it showed

A channel's cap was three times its stream, and the uplink 1.3 times. Listings came 4 to 5.5 s after capture, and a short dip then made two gaps, in 3 runs of 3.

## The cause

A sender must not replace another unless it is within the cap, and only a whole segment shows that. The gateway asked for one at every start, even with nobody to replace. So the publisher waited 2 s, and then sent that segment twice.

## The fix

A part is enough unless the playlist group has another sender on air, just as for a first segment that is over the cap. The same runs now lose no frame.
Keeping the preview at the gateway would also have spared the second copy, but not the wait, and the next request may go to another gateway.

## Test

`TestACappedPublisherSendsAWholeSegmentAheadOnlyToReplaceAnother`, in `e2e`.

## Cost

A sender that is far over the cap begins a broadcast on an idle channel before it is stopped, as on `21d8135`. A publisher that replaces another on a capped channel still sends one segment twice.

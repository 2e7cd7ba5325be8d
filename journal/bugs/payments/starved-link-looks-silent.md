# A starved link is taken for a silent sender

Replaced in part by [the network's fund](../../decisions/payments/fund.md).

**Found by** the lab's audit, in two of four runs that had too few cores. It is open.

**How it shows.** A segment's bytes are held up for over 3.65 s on their way to the gateway. The gateway closes the source, and the broadcaster pays for what its workers had. When the rest comes, all of it is bought again.

**Why no fix was made.** Until that moment the gateway has had the same bytes, at the same times, as from a sender that has stopped. So it must do the same for both, and each choice costs something:

| It could | But |
|---|---|
| Make the tickets void | Workers lose pay that they have earned, and a sender gets their work for nothing |
| Wait longer | A worker drops a source after 4 s of silence, which is part of the protocol. It would then be unpaid |
| Go by its own load | The link that is starved may be anywhere, and a sender could wait for load to get work for nothing |

It costs less than one segment for each such stall, and no video.

**Test.** `TestASegmentThatALinkHoldsUpIsBoughtOnce`, in `e2e`, is marked as failing.

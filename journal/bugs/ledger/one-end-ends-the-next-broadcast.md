# One `end` also ended the next broadcast, at a gateway that had lost the money group

**Found by** an outside test. A gateway worked on its cell's lease. Staff ended a channel, its encoder connected there again, and the link healed. The gateway dropped the encoder as ended, with a gap.

**Cause.** The cell's lease brings no news of the money group's ends. So the gateway admitted the encoder with the old count, and took the order for a new one when its copy caught up.

| Option | Why not |
|---|---|
| An `end` closes the channel at such gateways, as a new key does | Then no broadcast can start after it until the money group is back |
| Compare the order's date with the admission's | An ingest process holds only a count |
| **On the cell's lease, admission takes the count from the playlist group** | Built |

When the copy reaches just that count, the gateway stops nobody. The playlist group has stopped any earlier sender.

**Cost.** One question to the playlist group for each admission, while the money group is silent.

**Tests.** `TestAnEndThatAGatewayLearnsOfLateDoesNotEndTheNextBroadcast`. The outside script passes too, at a gateway's own port and through an ingest process.

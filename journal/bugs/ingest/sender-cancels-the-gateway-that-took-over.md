# After a stall of 300 ms, a sender cancelled the gateway that had taken over

**Found by** the audit, in `kestrel`: sources were closed though their senders had kept up, so workers were paid for video that nobody saw.

**Cause.** There were two.

- A gateway repeats `opened` as its sign of life, even after it has lost the position. The sender took each for a claim, and cancelled the other gateway. A stall of 300 ms is just long enough for the playlist group to move the lease, so the first gateway woke as the second began to buy.
- A sign was known only by its gateway. One that was read just after its request had been cancelled counted for a new attempt, and cancelled the other one too.

**Fix.** Each event names its attempt, and one from an attempt that has ended is dropped. Only an attempt's first `opened` makes it the holder.
If the holder has been silent, it cancels nobody at once: the others are dismissed, and have 300 ms and a round trip to say that they have the position. The group moves no lease once it hears its holder again, so that is enough.

| Option | Why not |
|---|---|
| A gateway says `opened` only while it is sure of its claim | It can freeze between the check and the write, and released gateways would not do it |
| Never cancel a gateway that waits | After each false suspicion, a full uplink would carry the segment twice |

| 100 channels. One of four gateways is stopped eight times, until the ledger logs its silence | Seed 1 | 2 | 3 |
|---|---|---|---|
| Sources closed, before | 4 | 3 | 1 |
| After | 0 | 0 | 0 |

**Cost.** After a false suspicion, the second gateway is sent up to 600 ms more of the segment, and often its trailer.

**Tests.** `TestTheGatewayThatTookOverIsKeptThoughTheFirstWakes`, and the three after it. Each fails without the fix.

**What is left.** A gateway that freezes after its workers have the trailer loses the position too, and the segment is bought again. That came once in the three runs of each build. The fund repays it, but the audit is not told of such a freeze, and reports it.

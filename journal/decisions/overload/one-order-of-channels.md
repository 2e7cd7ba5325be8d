# One order of channels

## The problem

Each gateway had its own idea of which channels were new, and 8 s made one old. In an outside test, up to 30% of the refused channels were in the older half. A cut-off that the ledger sends to all gateways needs an order that all share.

## The order

Priority, then the date on which the channel came on air, then a hash of its name. Only the admin gives a priority above 0, and the date is the playlist group's, so no sender's clock takes part. Views and the answers to leases carry it.

The group already kept a start for each broadcast, for its history. That alone would let a tenant take early places for nothing, and push others out by using them later:

| How | Now |
|---|---|
| Start a thousand broadcasts, fall silent, and resume them | A channel is dated anew after 12 s off air |
| Let a reconnect window of 30 minutes hold the place, with or without slates | The same |
| Restart, or send one segment, every 11 s | A channel has 12 s of credit, and each second that it shows earns two |
| Report a gap for every position, which costs nothing | Only a listing earns credit. A channel may save up 2 minutes of it, for outages |
| Say that the sender connected long ago | The date is that of the log entry |

I found the third only after the first version had landed. `TestNoTenantGetsAheadOfAChannelThatIsOnAir` and `TestAChannelThatHardlySendsHoldsNoPlace` fail without their rules.

## What is left

- Gaps first earned credit too, so that an outage of the workers would not erase the order. Now one of over 2 minutes does, and a shorter one for a channel that is younger than that. The group cannot tell whose fault a gap is: a sender can make one late on purpose, as a slow ledger does.
- A channel that is on air may grow: turn low latency on, or send faster than real time. The ledger then refuses the newest, and not that one.
- A flood of new channels causes a cut, which leaves a tenth of slack. If the older ones already took over nine tenths of the ledger, the newest of them are refused too.
- Channels that were refused for over 12 s come back by their hashes, so a tenant can pick a name that comes back sooner. It is then the newest on air.
- Until version 9 is active, only the broadcast's start counts.

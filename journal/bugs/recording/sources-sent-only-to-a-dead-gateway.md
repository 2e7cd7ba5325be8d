# In an outage, every source could be sent to the dead gateway

**Found by** [the simulation of lost video](../../decisions/recording/simulating-lost-video.md), as one source that a second new key had overtaken. The manual allows that, so I nearly excused it. But the source had waited 37 s with a gateway free to take it.
In an outage of eight minutes, with one of two gateways dead, an encoder lost 155 of its 240 segments.

**Cause.** After a failure, a sender's sources went one gateway further than its live segments. Without a ledger, the live segments fail everywhere and change gateways each second. Sources leave once a second too, so the two steps cancelled out.

**Fix.** After their first failure, sources keep to a gateway of their own, and leave it only when it fails them.

**Test.** The story "an encoder outlasts a long outage in which a gateway is dead": 16 of 16 seeds failed before. No other test had both an outage of over five minutes and a dead gateway.

# A gateway that slept through a deletion serves the channel in the next outage

Replaced by [takedowns by majority](../../decisions/viewers/takedowns-by-majority.md).

**Found by** a reading of [the rule for outages](../../decisions/viewers/changes-wait-for-gateways.md), and then shown on real processes. A gateway is paused, a deletion returns without it, the ledger dies, and the gateway wakes. It served the channel's last segments, though the gateway beside it knew better.

**Cause.** It took any outage that its peers had too for a shared one, and never asked whether they had lost the ledger when it did.

**Fix.** A gateway's readiness has the age of its copy. One whose copy is over 2.5 s older than another's, and lacks some of its news of channels or keys, no longer goes by it (`peers/missed.go`).
The first thought was to call that gateway cut off. But at an outage's end some gateway always reads first, and the rest would have answered 503 for a moment, which ends ffmpeg. It now waits, for up to 5 s, as when it cannot tell yet.
The first build compared only the ages. A tester brought the ledger back for a moment in mid-outage, and gateways that missed that moment then refused, in 6 of 10 runs, though nothing had changed. `TestAGatewayThatSleptThroughNoChangeServesInTheOutageThatFollows` shows that.

**Test.** `TestAGatewayThatSleptThroughADeletionServesNothingInTheOutageThatFollows` got 200 before the fix.

**Cost.** Such a gateway serves no public segment until the ledger is back. The others do.

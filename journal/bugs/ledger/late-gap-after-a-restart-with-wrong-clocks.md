# After a restart with the clocks behind, a gap could be 4 s late

**Found by** a reading of the promises, which excused it.

**Cause.** A restarted ledger counts its outage by the clock of each position's gateway. If that gateway is gone too, it has only the wall clocks. If those are behind, the position gets a grace of 2 s, or 4 if it was still arriving, and reads meanwhile lack its gap.
An earlier analysis saw no fix, since nothing measures the outage. But nothing needs to: the read can wait.

**Fix.** A playlist now says which positions its group cannot date. Viewers' reads wait until it has heard from that gateway, or has made the gap. Nothing new could have been shown meanwhile.

| Option that lost | Why |
|---|---|
| Make the gap at once | A gateway that dials a moment after the election would lose a segment that it has paid for |
| Hold every read after any restart | It would hold channels that have nothing in doubt, as in a rolling upgrade |

**Test.** `TestAGapIsOnTimeThoughTheLedgerRestartsWithItsClocksBehindAndTheGatewayGone`.

**Cost.** Such a channel's reads wait up to 4 s, with right clocks too. One field in a playlist's changes, from version 7.

# One fast clock erased recordings

**Seen.** With real processes, whose wall clocks were shifted. The ledger's leader was 40 days ahead, and the other two nodes were right. At a cold start, with the gateways last, recorders erased a recording that was two minutes old, and to be kept for 30 days.

**Cause.** Recorders take the date from the leader, which takes the median of its own and the gateways' verdicts. With no gateway heard for a minute, that is its own.

**Fix.** Until a gateway has had its say, the leader tells recorders to keep everything.

**Not chosen.** The earlier of the leader's date and the recorder's: a recorder that is behind would keep video for as long, with no sign of it. The history of broadcasts is swept as before, since a node drops only its own copy.

**Test.** `TestNoRecordingExpiresByTheLeadersClockAlone`.

**Cost.** Nothing expires while every gateway is down.

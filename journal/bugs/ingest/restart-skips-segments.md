# A broadcast that started again skipped segments

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading. It may have meant another fault.

**How it showed.** After a long outage a publisher starts a new broadcast by itself. Segments that were in flight then were neither listed nor gaps.

**Cause.** They still had the old broadcast's number, so their own restart fenced them. Those that were refused in time took new positions in the order of their answers, and one that came second to a later one was dropped.

**Fix.** A restart keeps a position for the segment that caused it and for each later one. One that it fences moves there.

**Test.** `TestARestartSkipsNoSegmentThatWasInFlight`.

**Cost.** None. Earlier segments are still lost with the outage.

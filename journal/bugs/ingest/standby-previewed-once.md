# A standby was previewed only once

**Found by** a reading of the code.

**How it showed.** One whose format changed, whose channel got a lower cap, or whose only preview fell in an outage stayed listed, though it could never go on air.

**Cause.** The preview was made at its first segment, whatever the answer.

**Fix.** It is repeated at each discontinuity, after any failure, every 30 segments, and before each start.

**Test.** `TestAStandbyThatCouldNotGoOnAirIsDroppedThoughItsFirstPreviewPassed`.

**Cost.** A thirtieth of each standby's bytes go to a gateway. A publisher's standby had no preview at all, and the push has a new request for it: `TestAPublishersStandbyThatCouldNotGoOnAirIsDropped`.

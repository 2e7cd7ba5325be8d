# A signed index named the wrong gaps as missing

**Found by** an outside test. A gateway died in an outage with positions 6 to 8, and `missing` said 17 to 19.

**Cause.** An upload that is kept while the ledger is out has no position. Each such source was set against the earliest gap of its run, so the count was right and the places were not.

**Fix.** A gap has no date, so a run's gaps are spread over the time between the listed entries around it. Each source takes the nearest, and they keep their order. The count is as before.

**Left.** It is an estimate. It can be out where the sender paused within the run, or where a source is dated by a retry.

**Test.** `TestASourceWithNoPositionIsOfTheGapThatIsNearestInTime`.

**Cost.** One sort of the sources. Each listed entry now costs two binary searches of them, where it cost a pass.

# A recording kept video from while recording was off

**Found by** a tester, with no fault. A segment that was first sent after turning recording off had returned was recorded and served. So was one listed just before turning it on.

**Cause.** Each stretch was widened by 750 ms at both ends, to allow for a clock that lags.

**Fix.** A stretch [begins and ends at a position](../../decisions/recording/recording-log.md), which is fixed before the call returns.

**Test.** `TestWhatIsListedAMomentOutsideAStretchIsNotRecorded`.

**Cost.** That of the log. It needs version 7.

# A backup that sent in bursts never went on air

**Found by** a tester, and a reading of the code for a primary.

**How it showed.** ffmpeg relaying HLS showed as a standby. The primary died, and the channel was lost. Such a primary also never took its channel back.

**Cause.** A standby needed a second of frames with no break. That was meant for two encoders that pause together, of which the backup wakes first.

**Fix.** A standby needs only a recent segment. The primary's silence must instead outlast the standby's own last break by a second, which also keeps two relays from replacing each other. A primary is steady until it is silent for 3 s, which is what counts as a failure on air.

**Test.** The relays in `TestAStandbyGoesOnFromEverySenderThatFails` and `TestEveryStreamReturnsWithTrueDates`.

**Cost.** A backup with bursts of 10 s waited 11 s for a silent primary, which [lost video](switches-of-relays-lose-video.md). A primary that stutters for under 3 s now returns.

**What the fix broke.** A tester found that a relay which had just connected threw off a healthy primary with the same bursts, in 9 of 18 phases. It had no break of its own yet. A standby now judges no silence in its first second. See `TestANewStandbyTakesNoBreakBetweenBurstsForAFailure`.

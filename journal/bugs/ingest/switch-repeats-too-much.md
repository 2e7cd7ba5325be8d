# A switch of encoders showed up to 7 s twice

**Found by** a reading of the manual, which had come to say 3 s, and 7 s after a relay. It had promised 2 s. Real failovers repeated up to 6.2 s.

**Cause.** Earlier fixes of [lost frames](failover-from-srt-loses-frames.md) widened the overlap, and a standby could begin only with a whole segment.
A primary that had fallen behind on a congested uplink still lost video, since only its last arrival counted.

**Fix and cost.** See [where a standby begins](../../decisions/ingest/where-a-standby-begins.md).

**Tests.** `TestAStandbyGoesOnFromEverySenderThatFails`, `TestAStandbyGoesOnFromEverySenderThatFinishes`, `TestAPrimaryReturnsFromEveryBackup` and `TestAFailoverFromAStreamThatFellBehindLosesNoVideo`.
The third had been loosened to allow 4 s of loss after a relay with long bursts. It allows none again.

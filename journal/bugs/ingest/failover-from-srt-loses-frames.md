# A switch from a sender with more latency lost frames

**Found by** failovers of real ffmpeg encoders that shared one camera, with the ffmpeg engine. An SRT primary was killed, and two frames were in no segment.

**Cause.** A standby began with the segment that it was cutting when the primary's last frame came, less 250 ms. But the same frame comes later by SRT, and the reports that time the silence can alone be that late. A primary's return allowed for no delay either.

**Fix.** Both begin a second before the last that was heard of the sender on air.

**Test.** `TestASwitchFromASenderWithMoreLatencyLosesNoVideo` lost up to 0.36 s.

**Cost.** Viewers could see 3 s twice, [until a standby could begin in mid-segment](switch-repeats-too-much.md). The first segment can have 0.75 s less for its renditions. An encoder that runs further behind its backup still leaves a jump, since nothing relates their timestamps.

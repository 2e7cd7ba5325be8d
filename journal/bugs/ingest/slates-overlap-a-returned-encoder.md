# Each return from a slate put viewers further behind

**Found by** an outside test. Slates were listed up to 2.3 s after an encoder had connected again. After eight returns by WHIP, the playlist's end was dated 6 to 13 s in the future. It may be what a seeded run once saw as a slate beside a connected encoder, which was not traced.

**Cause.** A process reported an encoder only once it had a broadcast, or was a standby. Until its first segment could start one, the leader took it for absent. So the playlist had both a slate and video for the same seconds.

**Fix.** An encoder is reported from when it connects, as a newcomer. That stops slates and nothing else: it is no standby, and it gets no answer. A ledger node of the last release takes it for a standby for those moments.

**Cost.** Four reports a second until it starts. A slate can still be listed in the quarter of a second before the first report. An encoder that connects and sends nothing playable stops the slates, as a stalled one does.

**Tests.** `TestAnEncoderIsReportedBeforeItsFirstSegment`, `TestNoSlateIsListedOnceAnEncoderHasConnectedAgain`.

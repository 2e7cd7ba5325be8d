# A gateway forgot positions that it had to report

**Found by** a reading of the code, for the causes of 187 late gaps among 728.

**Cause.** A gateway kept one note for each channel: whichever came last. When it was cut off, it refused new segments at once, and an older one only at its deadline, so the older note cancelled the newer.
Only the newest position went through a peer, and only an upload's. A sender's word that earlier positions were overdue was passed on once, unchecked, after funds and the lease.

**Fix.** [One table](../../decisions/ingest/telling-apart-from-working.md) keeps each note until the group has answered it.

**Tests.** `TestAfterAnOutageTheGroupHearsOnceOfEachYoungPositionAndOfTheNewestOverdue`, `TestASegmentThatWaitsForItsPositionIsNotedBeforeItsDeadline` and `TestStreamsThroughFaultsAreListedOrGapsInTime`.

**Cost.** Up to four notes for a channel of 2 s segments after a cut, where there was one. They go one at a time.

# A WHIP sender that began with a burst had late sound for good

**Found by** an outside test. ffmpeg relayed a live feed with `-c:v copy`, and its sound was 1.5 s late.

**Cause.** ffmpeg probes its input, and then sends 2 s at once, of which the video has only what follows a keyframe. Each track was placed by its first packet, and reports that differed from that by over 1 s were never believed.

**Fix.** A track is placed by the least delayed packet of its first 150 ms. A track that is always late, as behind a long lookahead, is moved once two reports agree. See [the decision](../../decisions/ingest/whip-sync.md).

**Tests.** `TestTracksThatBeginInABurstAreInSyncFromTheStart` and `TestATrackThatAlwaysComesLateIsPlacedByTwoReports`.

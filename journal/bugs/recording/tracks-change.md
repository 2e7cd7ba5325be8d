# A recording whose tracks changed stopped stock players

A tester went on air without sound, and again with it within a minute. hls.js stopped at the join, and Shaka played nothing.

**Cause.** Boundaries ignored tracks.

**Fix.** A head has its tracks, and the first segment after a discontinuity must have the same.

**Test.** `TestANewRecordingBeginsAtOnceWhereTracksOrPrivacyChange` and `TestALastSegmentWithoutSoundStaysInItsRecording`.

**Cost.** One field in a head, which earlier releases skip. Recordings that they stored keep their joins.

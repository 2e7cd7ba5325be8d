# After a mute, a browser's sound stayed early

**Found by** an outside test. After Chromium's `replaceTrack(null)` and back, the sound was early by the mute's length, for the rest of the session.

**Cause.** Chromium's clock for the sound stands still meanwhile. Its reports say so, but every report that moved the sound by over 1 s was refused, however many agreed. A shorter mute was believed by a quarter at each report.

**Fix.** The sound is placed by its arrival after a pause, and a leap in the reports is believed once it is borne out. [The decision](../../decisions/ingest/whip-sync.md) has the rules, the numbers and the cost.

**Tests.** `TestSoundIsInSyncFromTheEndOfAMute` and `TestAMuteTooShortToSeeIsMendedByTheReports`.

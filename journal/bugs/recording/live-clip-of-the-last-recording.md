# A live clip had video from before a change of policy

A tester asked for a channel's last 4 s, 5 s after changing its policy, and got older video.

**Cause.** The old recording stayed live until the next pack, up to 10 s later.

**Fix.** A boundary is written at once. Until then, no recorder names a live recording for a clip or for `current.json`.

**Test.** `TestANewRecordingBeginsAtOnceWhereTracksOrPrivacyChange`.

**Cost.** Only the owner answers those two, and they wait if the store is down at a boundary.

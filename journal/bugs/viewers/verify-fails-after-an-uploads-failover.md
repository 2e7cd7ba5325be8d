# `verify` failed an honest channel after an upload's failover

**Found by** a tester, 3 times of 3, after [`verify` began to judge every line](verify-passed-forged-live-playlists.md). The gateway that owned a low-latency channel's uploads died in the middle of a file. For 12 s, `verify` said that a segment was "signed as following a discontinuity, and the playlist has none".

**Cause.** A segment's first part fixes its tags, since viewers have read them. The next owner cuts the file anew, knows nothing of the one before, and signs it with a discontinuity. Both are right, and `verify` demanded that they agree.

**Cure.** Where the tag is missing, `verify` fetches that segment and the one before, checks both against their proofs, and passes if the timestamps run on.
To ask the first part would be more exact, but a plain playlist names no parts, and parts are dropped before their segment is.

**Test.** `TestASignedDiscontinuityMayLackItsTagOnlyIfTheVideoRunsOn`.

**Cost.** Two more fetches for each such segment. A cache can drop unnoticed a discontinuity at which the timestamps move by under 0.25 s, or one that follows no video.
The last release did not judge a live playlist's discontinuities at all, and passes all three playlists of that test. A recording's must match its signed page exactly, as before.

# Chromium's own player died where the source stood in for a rung

**Found by** a tester, in 2 runs of 2. Workers paused for 7 s, so one segment had only its source. The live viewer died, and a clip of it never played. The last release has it too.

**Cause.** That player cannot change to B-frames at the same size. The earlier fix took such a source out of its index, and overlooked that a missing rung is replaced by any other picture.

**Fix.** Its playlists have a discontinuity where the source begins to stand in. The way back needs none, since decoding times then step forward. The playlist group counts that tag when the entry before it leaves, so the discontinuity sequence never falls. `verify` takes the tag only there.

A tag on every such segment would need no entry before it, but would restart the decoder every 2 s while workers are away, and on segments that begin with no keyframe.

**Tests.** `TestChromiumGetsADiscontinuityWhereTheSourceBeginsToStandIn`, `TestARecordingTurnsToItsSourceAtADiscontinuityForChromium` and `TestOnlyChromiumsTurnToTheSourceMayAddADiscontinuity`. In the tester's case both viewers then played to the end.

**Cost.** `verify` of `f416694f` refuses such a recording's `.chromium.m3u8`.

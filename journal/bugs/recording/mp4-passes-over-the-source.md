# A clip's MP4 passed over the source

A tester recorded a 480x270 source and a 144p rung. The MP4 was 256x144.

**Cause.** The source came last, for fear that it lacks a keyframe. Such a segment is listed as a substitute.

**Fix.** The source comes first if every segment has its own and they fit. If no MP4 can be made of it, as of HEVC, the rungs follow.

**Test.** `TestAnMP4HasTheSourceIfItCan`.

**Cost.** Larger MP4s, and a wasted read of an HEVC source.

# A pause with padding or reports in it turned the last video into a gap

**Found by** an outside test. A browser that sent no media for 8 s lost its last second to a gap.

**Cause.** A segment ends after a stall of 2.5 s, but that began anew whenever anything came. A browser reports every second. SRT's null packets and RTMP's pings had the same effect.

**Fix.** The waits since the last frame are added up, for all protocols. A pause ends one segment at most. The same sum says whether an encoder is silent when a rival comes, and whether its last frames are too old to list.

I first counted from the last whole frame. A test of slides on a slow link then got a segment of 1 ms, since one picture took over 2.5 s to arrive. So any part of a frame counts.

**Cost.** One more uncontended lock for each read that has brought a frame.

**Test.** `TestPaddingDoesNotKeepAStalledSegmentOpen`.

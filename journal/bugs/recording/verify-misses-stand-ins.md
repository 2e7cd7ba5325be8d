# `verify` passed a recording whose stand-ins were cut

A tester replaced a rung's stand-ins with gaps, and offered only that rung. A player got 3 of 8 segments, and `verify` passed it.

**Cause.** It refused a gap only where the entry had that very rendition.

**Fix.** It asks the recorder's own rule. No statement names a source's codec, so it reads that segment to see whether it is HEVC, which stands in for nothing. It also refuses an index that offers only the sound of a video.

**Test.** `TestAGapInPlaceOfAStandInIsFound`.

**Cost.** One more segment is read at such a gap.

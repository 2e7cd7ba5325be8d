# A clip was refused as over 128 MiB, though its MP4 would have had 125

**Found by** a tester, whose clip of 290 s had an MP4 of 121.1 MiB, and whose clip of 300 s was refused.

**Cause.** The limit was held against the segments, and MPEG-TS adds 3% or more.

**Cure.** The file is made, and then measured. The segments' size only rules out a rendition that is over by an eighth. A rendition that cannot be made for any reason now gives way to the next, as only the source did before.

**Test.** `TestTheLimitIsOnTheMP4AndNotOnItsSegments`.

**Cost.** Up to 16 MiB more memory for each of two clips at once, and a rendition just over the limit is read for nothing.

# A standby had no limit on speed

**Found by** a tester.

**How it showed.** ffmpeg without `-re` at a backup URL was read at 5,000 times real time. It took a core of the ingest process, and paid nothing.

**Cause.** The limit was applied where a segment is submitted, and a standby submits none.

**Fix.** Every segment is paced as it leaves the cutter, before its role matters. That also covers segments that a newcomer drops.

**Test.** `TestTheLimitOnSpeedHoldsInEitherRole`.

**Cost.** An SRT standby that is over a minute ahead is now dropped, as one on air is.

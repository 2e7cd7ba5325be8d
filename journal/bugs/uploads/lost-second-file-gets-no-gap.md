# With reset timestamps, a lost second file gets no gap

**Found by** a tester. It was [fixed later](lost-files-with-reset-timestamps.md).

**How it shows.** Every file begins at one timestamp, and `1.ts` never comes. `2.ts` is listed straight after `0.ts`, as in the last release.

**Cause.** One file does not show that a sender counts its files, so `history.missing` reads the numbers as a clock's seconds. Files of 2 s that are named 0 and 2 then have no hole between them.
The first form of [the fix for lost files](lost-files-get-no-gap.md) made this gap, but also false ones for files that are named by a clock.

**Test.** `TestALostSecondFileIsAGapThoughTimestampsAreReset` in `internal/ingest`.

# With reset timestamps, a file that is lost at a wrap gets no gap

Replaced by [Uploads are placed by timestamps](../../decisions/ingest/uploads-without-laps.md).

**Found by** a tester. It was [fixed later](lost-files-with-reset-timestamps.md).

**How it shows.** Numbers go round from 0 to 4, and every file begins at one timestamp. `4.ts` never comes. The next `0.ts` is listed straight after `3.ts`, so 2 s vanish. With timestamps that go on, there is a gap. The last release made none in either case.

**Cause.** `history.missing` counts nothing if the timestamps are reset and the number has not risen. Only the time between arrivals, or where the numbers wrapped before, could show the loss.

**Test.** `TestAFileLostAtAWrapIsAGapThoughTimestampsAreReset` in `internal/ingest`.

# Both ingest processes kept the ports

**Found by** `TestNoConnectionIsLostInManyHandOvers`, which hung for nine minutes on a busy machine.

**How it showed.** The old process and the new one both went on accepting. The old one had logged that its successor did not take over, with `EOF`, though the successor's `Take` had succeeded. With 48 copies of the test on 32 cores, 8 showed it in 25 s.

**Cause.** The successor says `taken` and closes. On a Unix socket of packets, a read that does not block looks for a message, and then looks whether the peer has closed. If both come between the two, it reports the end while the message is still queued. I inferred that from the symptom and from the fix, and did not trace the kernel.

**Fix.** A reader that gets the end reads once more. Nothing can be queued after the end, so the second answer is final. The same 48 copies then showed it in none.

**Test.** `TestALastWordCountsThoughTheEndIsReportedFirst`.

# A returning primary was signed over 30 s in the past

**Found by** a tester.

**How it showed.** A primary stalled, and took its channel back from the backup. Its first three segments had the time at which it had left, so `verify --live` called the channel a replay.

**Cause.** Only segments that were submitted were dated. The whole time as a standby then looked like a backlog.

**Fix.** Every segment is dated as it leaves the cutter. Resetting the clock at each change of role would have left a second rule to keep right.

**Test.** `TestEveryStreamReturnsWithTrueDates`.

**Cost.** None.

# A publisher could erase its usage with a leap

**Found by** a tester. Pushes overlapped (1, 3, 0, 5, 2), and the broadcast ended over 128 positions ahead. The hour's usage fell from 30 s to 0, though a viewer had fetched 28 s.

**Cause.** A leap takes back the usage of listings that it removes unseen. Those were one sum, which was cleared only when the last of them had been shown.

**Fix.** Each is kept by itself, and dropped when it is shown. A leap takes one back only if an epoch has begun since it was decided. With no outage it is the sender that hides it, and recorders still get it.

**Test.** `TestALeapTakesBackOnlyTheUsageThatAnOutageHid`.

**Cost.** A list in the snapshot, which is empty while segments are decided in order. Logs before version 7 keep the old rule.

# After a long pause of all gateways, a wrapping uploader's gaps are out by whole laps

Replaced by [Uploads are placed by timestamps](../../decisions/ingest/uploads-without-laps.md).

**Open. Found by** a tester, in one of 16 channels in each of two runs. Numbers wrapped at 4, timestamps ran on, each file went to a random gateway, and all gateways were paused for 22 s. With a third run, the counts of gaps were out by +8, +16 and -4.

**Cause.** Not traced on real processes. One way to too few is known: a hole in the timestamps counts as laps only if it took its time, and held files can seem to come all at once.

**Test.** `TestALapThatIsMissingAmongHeldUploadsGetsItsGaps` shows that way, and is marked. None shows too many. No fix was tried, for want of time.

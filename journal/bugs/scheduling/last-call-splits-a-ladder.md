# A segment that ended late was listed with one of the four renditions that were paid for

**Found by** a model's trace of the outside checker's `ledgerpause` and `sleepers`.

**How it showed.** After a pause, some segments got their first result over 5.2 s after their end. Each was listed with that alone. The other three came milliseconds later, across their cancels, and were paid.

**Cause.** Past the last call, a segment was finished by its first output. But an attempt's renditions end together.

**Fix.** A segment's first output waits up to 100 ms for the rest of its attempt, while 300 ms are left for the listing.

**Test.** `TestResultsThatComeTogetherAfterTheLastCallAreListedTogether`, in the scheduler.

**Cost.** Such a segment is listed up to 100 ms nearer its deadline.

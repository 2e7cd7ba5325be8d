# Full archives of the ledger stopped all recording

A tester filled the archive's disk on every ledger node for a minute. Viewers got every segment, and recordings lost 12 to 14 of 42.

**Cause.** A node whose archive waits counts as stalled, and no stalled node gave a feed.

**Fix.** The money group's leader gives the feed though it is stalled, as it answers workers.

**Test.** `TestALeaderWhoseArchiveWaitsStillFeedsRecorders`.

**Cost.** The leader does the feed's work meanwhile.

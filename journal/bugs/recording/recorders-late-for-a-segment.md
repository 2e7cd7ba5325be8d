# Segments were gone before a late recorder asked

A tester paused both recorders for 32 s, and in another run the ledger for 280 s. Segments that viewers had fetched became gaps, though no machine died.

**Cause.** Gateways dropped bytes after 26.5 s, and playlists their entries after about 33 s, or at once at a leap. Neither asked whether a recorder had them.

**Fix.** Now [segments wait for late recorders](../../decisions/recording/late-recorders.md).

**Test.** `TestNothingIsLostWhileAllRecordersAreLate`, `TestAFeedHasWhatALeapForgot` and `TestExpiredSegmentsStayForRecordersWhileTheyAreNeededAndThereIsRoom`.

**Cost.** Memory while recorders are away, and a longer wait for a gap when both holders die. The decision has both.

# A later setting lost video that recorders had yet to fetch

**Found by** a tester, in two ways. With the recorders away for 16 s, recording was turned off, on and off: the first stretch's last segments were in no recording, with no gap. With them away for 8 s, the renditions were narrowed: earlier segments lost theirs.

**Cause.** Recorders judged a listing by the settings of when they heard of it, and the ledger kept only one earlier stretch.

**Fix.** [The playlist's log](../../decisions/recording/recording-log.md) says what was chosen at each position.

**Tests.** `TestEachStretchThatRecordersMissIsRecordedOrHasItsGaps`, `TestASegmentKeepsTheRenditionsThatWereChosenWhenItWasListed`, `TestAFeedSaysWhichPositionsWereListedWhileRecordingWasOn`.

**Cost.** That of the log. It needs version 7.

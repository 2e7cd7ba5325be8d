# `peak_viewers` fell after a ledger node was paused

**Found by** an outside test. A node was frozen while a crowd came and went. Once it led again, the peak went from 60 to 0.

**Cause.** Each node worked peaks out from the counts that it heard, and told no other. A node copied its peers' records only when it started.

**Fix.** Peaks go to all nodes, as other news does. A node that has been paused or cut off for over 30 s copies its peers' records again, and answers only then. That also ends the known issue that a node which was cut off for hours could lack records.

**Cost.** One more record to each node, every 3 s, for each broadcast whose audience has grown. After a long absence, a node reads its peers' files, as it does after a restart.

**Tests.** `TestAPeakThatOneNodeHasCountedReachesTheOthers` and `TestANodeThatWasAwayAnswersOnlyOnceItHasWhatItMissed`.

# A ruling that was filed again could miss the one node that lacked it

**Seen.** `TestARulingThatOnlyItsRefereeStillHasIsFiledAgain` failed once in the suite. It passed 3,000 of 3,000 by itself, but failed 1,043 of 9,000 on two busy cores with its files in memory.

**Cause.** A referee files a ruling again when it sees a node without it. Any filing ended once a majority had it, so the other two nodes could answer first. The third then kept an honest worker accused, and did not list that dispute again.

**Fix.** Such a filing also waits for the nodes that were seen to lack it. The same trial then failed in 0 of 3,000.

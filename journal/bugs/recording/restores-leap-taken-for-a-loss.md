# Recorders took a restore's leap for lost segments

A tester restored a ledger on air, soon after [feeds were given forgotten entries](../../decisions/recording/late-recorders.md). Recordings got 258 gaps in a network that was 26 s old. In one of 30 days, both recorders passed 2.5 GB within 14 s. No release had it.

**Cause.** A restore's leap forgets the backup's entries as an outage's does, so feeds had them, under the new epoch. A recorder fills the positions between two entries of one epoch with gaps.

**Fix.** A restore's leap also drops the forgotten entries. And no hole gets more than a day of gaps, whatever a feed says.

**Test.** `TestAFeedHasNothingFromBeforeARestore` and `TestAHoleOfAnyLengthTakesADayOfGapsAtMost`.

**Cost.** `lost_segments` counts at most 43,200 for one hole.

# A read just after an outage showed an overdue position undecided

**Found by** `paid-gaps`, which once missed its limit of no `gap_unopened`. The ledger is paused for 7 s in it, so some positions are overdue before their group has heard of them.

**Cause.** A gateway tried each waiting note every 200 ms. Reads went on as soon as the group was back, and overtook the notes.

**Fix.** A note also leaves the moment that the group is back.

| 30 runs, ten at once on three busy cores | Runs that missed the limit | Positions that a read showed late | The latest such read |
|---|---|---|---|
| Before | 6 | 33 | 951 ms |
| After | 2 | 9 | 548 ms |

The builds ran in turn, and differed by a few other commits. In 28 earlier runs the old one had no miss.

**What is left.** A read at one gateway can still overtake the note of a slower one. The group cannot count what it has not been told, as P2 says. The scenario leaves about 110 ms for that.

**Cost.** All waiting notes now leave together, and not over 200 ms. That was not measured at scale.

**Test.** `TestAGapReportThatWaitedOutAnOutageLeavesAsSoonAsTheGroupIsBack`.

# Two cells gave different events one id

**Found by** four outside tests. A service that drops repeats, as the manual says, lost the `restream.*` events of a channel that had moved, and a second `funds.empty` from another cell.

**Cause.** Those ids ended in the notice's number, which each group counts from 0.

**Fix.** From version 9 the group gives such a notice an id: its number, plus the 64 random bits with which the leader has named its epoch. The id goes with the notice in a move.

| Option | Why not |
|---|---|
| The gateway adds its cell | An event that moves with its channel would come under two ids |
| The date | Leaders' clocks can go back, and two restreams change in one batch |

**Elsewhere.** The other ids are made of a broadcast's number, a position, a recording's id, a worker's key or a withdrawal's id. None of those is counted by a group.

**Cost.** Those ids end in up to 20 digits. Events that were waiting at `upgrade finalize` keep their ids.

**Test.** `TestAStoryIsTheSameWithAHandOverAtAnyPoint` fails with "two events have one id" under the rules of version 8.

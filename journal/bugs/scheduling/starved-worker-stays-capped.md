# A worker that had been starved stayed capped for half a minute

**Found by** the simulation, when [the fix for boasting workers](../../decisions/scheduling/delivered-capacity.md#side-by-side) was compared with its absence over 20 seeds. With four of ten honest workers starved for 4 s, 298 segments lost renditions, where 68 had.

**The cause.** A ceiling could fall to an eighth in a second, and rose by only a tenth a second. The plan also bore the backlog that a real boaster left, for as long as any other.

**The fix.** A first deep shortfall is forgiven quickly. After any other, the plan clears its backlog sooner.

**The tests.** `TestAShortageCostsLittleWhetherOrNotWorkersOverstate` and `TestTheBacklogThatOverstatingWorkersLeaveIsSoonCleared`.

**What it costs.** About 5% more segments are trimmed in a lasting shortage, and 13% more when a large worker is starved. A small worker that boasts gets one more try.

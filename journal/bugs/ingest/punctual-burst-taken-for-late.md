# A relay's punctual burst was taken to be late

**Found by** `TestAReturnEarlyInARelaysLongBreakLosesNoVideo`, which failed in 52 of 400 runs. The returning primary took the channel just as the burst came, and 2.5 s were lost.

**Cause.** Breaks were counted in ticks of 0.25 s, so one of 10 s counted as 9.5, 9.75 or 10. A new primary waits for the last break and 0.5 s more, which the shortest count and then the longest used up.

**Fix.** The last break is timed by the clock. The count still bounds it, so a pause of the process is no break.

**Tests.** That one, unchanged, passed 500 of 500. `TestABreakHasOneLengthHoweverTheTicksFall` has the three counts.

**Cost.** One more reading of the clock for each frame.

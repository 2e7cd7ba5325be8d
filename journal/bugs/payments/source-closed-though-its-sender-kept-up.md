# The audit saw a closed source where there was none

**Found by** a run of `make test`, in the scenario of low latency at 100% with cheats and faults. P10 broke: a gateway seemed to begin buying a segment 130 to 300 ms after its last byte, and to close its source 2 s after that byte.
It showed in 1 of 8 runs on the simulated clock, and in 3 of 24 at `1dcd928f`. The scenario was taken out of CI for a while.

**Cause.** The audit was wrong, and no gateway had closed anything. A worker's record names a trailer by its first task, and the audit gave it to all the next tasks of that channel that came at the same time.
A verdict makes a gateway send a referee the jobs of two positions at once, and on the simulated clock those two messages have one time. The later position's trailer, 2 s on, was then taken for the earlier one's too. Its hash was not the broadcaster's, which is how the audit knows a closed source.

**Wrong guess.** The late start suggested a second gateway. The record's tasks showed one gateway, and a "closing" at exactly the next segment's last byte.

**Fix.** Tasks came in one message only if they have one position too (`record.Assignment`). The examiner had the same mistake, without even the channel. The report already compared positions.

**Test.** `TestATrailerIsNotTakenForAnotherPositionsThoughTheirTasksCameInOneInstant`. The saved record of a failed run now passes, and the scenario, back as `parts-all-checked`, passed 80 runs in a row.

**Not the same** is the one break of this rule by real processes, in `cell-lost` (seed 411 of [the figures](../../decisions/measurements/figures-of-version-8.md)). There a sender left a silent gateway after 800 ms, and a gateway did close 875 ms of the source. Its record is gone.

# A ledger node that froze stays out of the lead

**The problem.** In `stutter-leader` the first node freezes for 100 to 800 ms, a third of the time. A freeze over 400 ms brought an election, but the node got its groups back a second later, and a shorter one moved nothing. So the p99 was about 430 ms, against 53 in calm. On many machines, a node that had lost over half of its CPU went on leading too: the rule for CPU watches use, which a freeze does not raise.

## How a node says that it froze

| Option | Trouble |
|---|---|
| It calls itself unfit for 30 s, as a first rough patch did | After a pause of the whole machine nobody is fit, so for 30 s a leader that is stopped, or whose disk hangs, has nobody to hand over to |
| It adds the freeze to the length of its writes, as one measure of lateness | Peers that froze would hide a leader's slow disk |
| A new field in the hello | A leader of the last release would hand the groups straight back |
| **It sets the bit that a node with a full link sets** | None found. That bit already means "last in order, and among such nodes do not move" |

Only the last was built. The rules for disks and links stay: a slow disk or a full link makes no tick late.

## What counts

Each tick may be 10 ms late. The rest adds up, wears off at that rate, and counts as a freeze at 90 ms. So one stop of 100 ms counts, and so does a node that runs for 50 ms in each 100, after about 2 s. Jitter does not.

A follower's ticks are late too when it freezes, so a node that goes on stuttering stays marked without leading. That is why a first freeze can cost only 5 s, where the rough patch took 30. Each further one adds 5 s, up to 30.

A leader stops yielding 500 ms before its mark ends. Otherwise nodes that froze together, and are cleared a tick apart, would hand over for nothing.

## Figures

Each run had 8 cores of a machine that ran three others beside it, with the builds in turn. Times are ms. *Late* is over 450 ms, of 4,800 segments, and the second number counts from 4 s after the first freeze.

| `stutter-leader`, seed | Before: p99; p99.9; late | After | Stolen, %: before; after |
|---|---|---|---|
| 2 | 441; 537; 38, 37 | 85; 389; 0, 0 | 20; 25 |
| 12 | 489; 632; 83, 81 | 85; 159; 0, 0 | 20; 25 |
| 3 | 426; 533; 21, 21 | 57; 123; 0, 0 | 16; 7 |
| 13 | 438; 552; 36, 30 | **194**; 469; 7, 0 | 16; 6 |
| 4 | 427; 459; 9, 7 | 78; 391; 0, 0 | 0; 0 |
| 14 | 427; 455; 10, 10 | 51; 228; 0, 0 | 0; 0 |

The target is a p99 of 80. Three of six runs meet it, and two miss by 5 ms on a host that took a quarter of the CPU, where calm gave 70. Seed 13's late segments all came in the first 4 s. One freeze that lasts until an election holds up about 50 segments, which is 1% of this run, so the p99 cannot be had for every seed without a shorter election.

| p99, for seeds 2, 3 and 4 | Before | After |
|---|---|---|
| `stutter-calm` | 181; 63; 53 | 70; 56; 50 |
| The same freezes, spread over all three nodes | 421; 418; 386 | 378; 265; 383 |

When every node is sick there is nowhere to go, and nothing got worse. No run had an incomplete segment, a stall or a broken promise.

# The shocks, beside the last release

## Method

`3e7337a` and `586289e` ran in turn on the same virtual machine of 8 cores, on three machines for each scenario, each build with its own lab. `base` keeps those cores about 80% busy.
The labs differ: the new one's observer is as patient as a player, its players step down past a trimmed rendition, and its audit no longer excuses a healthy gateway's silence. So stalls cannot be compared, and the new build is judged more strictly.

| Scenario | `586289e`: incomplete; gaps | Now | Runs with a finding, then and now |
|---|---|---|---|
| `gateway-lost` | 1,275, 1,634, 11,816; 221, 119, 1,524 | 7, 0, 288; 6, 0, 277 | 1, 2 |
| `gateway-frozen` | 55, 223, 313; 55, 122, 126 | 0, 0, 0 | 1, 0 |
| `fleet-lost` | About 10,900; 1,670, 1,376, 1,984 | About 11,800; 0, 0, 0 | 0, 0 |
| `ledger-blackout` | About 13,200; 8,457, 9,760, 8,838 | About 6,700; 4,827, 4,651, 4,826 | 3, 1 |
| `flood` | 949, 243, 187; 71, 0, 0 | 448, 364, 1,847; 0, 82, 856 | 0, 1 |
| `starved`, on 7 cores | 34,948, 47,802, 13,571; 78, 661, 27 | 37,639, 41,440, 25,288; 4,452, 1,455, 101 | 3, 1 |

Every finding was of P10. `operator-withholds` had 382 gaps and `narrow-gateways` 269 in one earlier run each of `586289e`, and now have 0, and 0 to 5.

**`flood` and `starved` got worse.** In both the whole machine runs out of CPU. The old controller refused sooner and more, which left the lab and the workers their share.

On the machine of 32 cores, alternately, `half-kestrel` went from 52, 149 and 374 ms to 49, 117 and 232, as the medians of three. Gateways took 6.7 to 7.2 cores, against 6.0 to 7.0.
Real video over RTMP on ffmpeg 9 went from 141 to 169 ms to 89 to 96 at 720p30, and from 250 to 289 to 125 to 143 at 1080p60.

## A wrong guess

I blamed [the extra threads in a takeover](../gateways/takeovers.md), since in overload channels move all the time, and the rule is then always on. So the build ran with and without it, in turn on the same machines.

| | With | Without |
|---|---|---|
| `gateway-lost`, p99.9 until listed, ms | 2,750, 1,500, 1,600, 2,550, 2,370 | 3,950, 1,760, 1,670, 2,060, 2,300 |
| `gateway-frozen`, the same | 1,470, 1,700, 1,540, 1,540, 1,470 | 1,520, 1,389 gaps, 1,510, 1,580, 2,040 |
| `flood`, gaps | 2,233 in one of seven | 58 and 12 in two of seven |
| `starved`, gaps | 0, 963, 17,678, 0, 141, 6,754 | 1,249, 3,957, 11, 0, 2,760, 0 |

Both collapse at times, so the rule is not the cause. It stays, for its small gain in a takeover.

## What is left

Nearly every run with a finding had the lab itself sending hundreds of ms late. A gateway that is starved for half a second looks frozen, its publisher moves, and the next gateway buys the segment again.
Waiting longer would make every real freeze cost that long. Two things should be tried: admission that sees the whole machine's pressure and not only its own lag, and a cheaper segment.
At 8 KiB a gateway still takes about 4 ms for one, twice the bare relay, in a flat profile: writes 15%, verifying signatures 11%, allocation 9%. On these machines the survivors of `gateway-lost` have 1.6 cores to spare for the burst.

The runs also showed how a shared host misleads. One machine of 24 had the lab 1 to 2 s late in every run, with any build. Read `lab_late_ms` before any other figure.

## Again, with stated patience and admission by the machine's use

`53ef638` and `586289e` in turn on the same 8-core machine, on three machines for each file, at full length. Each build had its own lab, and the newer lab is about 0.4 cores lighter.

| Gaps in each run | `586289e` | `53ef638` | What else changed |
|---|---|---|---|
| `gateway-lost` | 102, 0, 1 | 0, 0, 0 | p99.9 until listed went from 4,340 ms or ∞ to 829 to 899, and stalls from about 1,400 to none |
| `gateway-frozen` | 542, 1,672, 571 | 0, 0, 0 | From ∞ to 1,130 to 1,470 ms |
| `ledger-blackout` | 10,653, 6,256, 10,970 | 3,096, 3,054, 3,543 | Pay from 1.27 to 1.55, to about 1.10 |
| `operator-withholds` | 398, 348, 367 | 0, 0, 0 | |
| `fleet-lost` | 1,065, 1,140, 448 | 0, 0, 0 | On one slow machine both refused thousands |
| `narrow-gateways` | 272, 126, 279 | 1, 0, 3 | |
| `starved` | 0, 619, 920 | 192, 7, 0 | Refused: 36,924, 36,366, 43,639 against 42,223, 6,662, 33,596. **Worse on the first machine** |
| `flood` | 0, 0, 0 | 0, 0, 0 | **More newcomers are refused**: 896, 199, 228 against 221, 100, 146. The old build stalled 1,474 players once |
| `home-uplinks` | 0, 0, 0 | 0, 0, 0 | No clear change: 1,300 to 1,670 ms against 1,410 to 1,740 |

The old build broke P10 in 10 of its 27 runs, and P8 in one. The new one broke nothing in 39, nor did `710f90d` in 32 more. Those were less kind: `gateway-lost` took 712, 1,280 and 1,720 ms.
So three runs of three say little about a target that is this near the machine's limit. `overload-burst` recovers more slowly from its pause than before: 0.9 to 1.3 times the floor, against 0.6. That is not traced.

`half-kestrel`, alternately on 32 cores, went from 52, 143 and 322 ms to 48, 115 and 213, as the medians of three. Gateways took 3 to 10% more CPU than the old ones.

The sweeps before this change of admission, as a share of the knee's whole segments, one run each:

| Short of | Knee, channels | 1.2 × | 1.5 × | 2 × | 3 × | `pay_ratio` |
|---|---|---|---|---|---|---|
| Simulated workers | 146 | 117% | 112% | 108% | 118% | 1.05 |
| Bandwidth, two gateways of 2 Gbit/s | 82 | 119% | 137% | 148% | 184% | Up to 1.11 |
| Gateway CPU, two gateways on one core | 264 | 120% | 150% | 130% | 142% | 1.05 |

On `710f90d`, simulated workers gave 102, 102, 105 and 111% of a knee of 175. Bandwidth gave 120, 95, 91 and 60%, with `pay_ratio` up to 2.34, and the lab's shaper late for 6 to 16% of packets.
That may be the lab, or a regression from judging a link by its losses. It was one run, and is the first to repeat on a larger machine. The sweep of gateway CPU was cut off early: 289 channels were whole, though 264 and 290 were not quite, and 362 to 600 gave 140 to 166 whole segments a second.

Real video over RTMP on ffmpeg 9, in turn on three machines, went from medians of 138, 152 and 162 ms to 81, 86 and 84 at 720p30, and from 199, 288 and 326 to 73, 97 and 116 at 1080p60.

# What the fixes since `21d8135` cost

`21d8135` and `296ffda` ran alternately, three times each. The three scenarios ran side by side, each on 8 cores of one 32-core AMD EPYC. The host was busy in the first run of each build.

| | `21d8135` | `296ffda` |
|---|---|---|
| `gateway-lost`: p99.9 until listed, ms | 2,020; under 1,000; under 1,000 | 1,850; 1,180; 1,010 |
| Its stalls | 146; 0; 0 | 233; 0; 1 |
| Its median wait, ms | 67; 39.5; 39.6 | 45; 38.8; 39.4 |
| Its gateways' cores | 2.51 to 2.56 | 2.50 to 2.51 |
| `gateway-frozen`: p99.9 until listed, ms | 3,200; under 1,500; under 1,500 | 4,400; 4,360; 4,350 |
| Its stalls | 818; 0; 0 | 289; 289; 287 |
| Its incomplete segments, of 42,000 | 0 | 3; 1; 0 |

No run had a gap. The first `gateway-lost` of `21d8135` broke P10, and the other audits of these two were clean.

So steady work costs the same, and failover is slower. A frozen gateway [keeps the segments that it may have paid for](../../bugs/payments/bought-twice-after-a-pause.md), and about 290 times a player stalls for one. The target of 1.5 s is now missed.

I also gave `half-kestrel` 8 cores, which was a mistake: it needs most of the machine. Both builds refused 44 to 61% of its segments, so those runs say nothing of its waits.
It was run again with the whole machine, alternately with `c8c7ecf`:

| `half-kestrel` | `21d8135` | `c8c7ecf` |
|---|---|---|
| p50, ms | 40.9; 40.2; 41.0 | 40.7; 40.1; 41.3 |
| p99 | 115; 99; 107 | 104; 96; 111 |
| p99.9 | 231; 224; 200 | 195; 220; 212 |
| Pay over that for listed work | 1.054 | 1.055 |
| Gateways' cores | 6.7 to 7.2 | 6.5 to 7.4 |
| Ledger nodes' CPU, s | 107 to 119 | 112 to 128 |

No segment was incomplete, and every audit was clean. The fixes cost this load nothing that shows, but perhaps 5% of the ledger's CPU.

## At the end

`21d8135` and `3cfddf12` ran alternately, three times each, on a 32-core AMD EPYC that ran nothing else. `kestrel` had all of it, and the other two had 8 cores each.

| | `21d8135` | `3cfddf12` |
|---|---|---|
| `gateway-lost`: p99.9 until listed, ms | 728; 830; 794 | 951; 1,020; 1,010 |
| `gateway-frozen`: the same | 1,020; 976; 976 | 4,430; 4,350; 4,440 |
| Its stalls | 0 | 287; 288; 288 |
| `kestrel`: p50, ms | 72; 75; 66 | 82; 122; 84 |
| p99 | 444; 398; 308 | 533; 720; 492 |
| p99.9 | 843; 634; 539 | 987; 1,360; 840 |
| Stalls, among 5,000 players | 0 | 194; 92; 0 |
| Gateways' cores | 11.9 to 12.0 | 12.1 |
| A gateway's peak memory, MB | 993 to 1,012 | 1,198 to 1,212 |
| Audit | Clean twice; P10 broken 75 times once | Clean |

No segment was incomplete. The whole run's CPU rose by 2.1% in `kestrel`, and 2.7% in the others. `kestrel` nearly fills the machine, so a little more CPU is a much longer tail.

The other shocks ran four at a time in the same way, with `1d5f84b1`. Every audit was clean.

| | `21d8135` | `1d5f84b1` |
|---|---|---|
| `ledger-blackout`: gaps | 4,106; 3,257; 3,176 | 3,661; 3,701; 3,594 |
| Its `pay_ratio` | 1.12; 1.09; 1.09 | 1.08 |
| `squeezed`: refused, of 15,600 | 182; 5; 2 | 1,360; 1,903; 623 |
| Its gaps | 0 | 3; 167; 0 |
| `starved`: refused, of 70,000 | 18,644; 20,488; 12,051 | 24,179; 25,073; 25,227 |
| `flood`: refused | 718; 677; 532 | 679; 698; 738 |
| `fleet-lost`: incomplete, of 31,500 | 9,457; 8,972; 9,357 | 9,030; 9,067; 9,234 |
| `operator-withholds`: p99.9, ms | 826; 812; 810 | 900; 971; 851 |
| `crowd`, `slideshow`: incomplete | 0 | 0 |

So a machine that is short of CPU now refuses more. How much of that the fixes cause is not known: the host kept the machine's CPUs waiting for 94 to 143 s in the new build's runs, and for 6 to 42 s in the old one's.

## Runs on a busy machine

These shared their cores with other work, at a load of 60 to 180, so only their audits say much.

- `squeezed` three times, and `ledger-blackout`, `fleet-lost`, `operator-withholds` and `flood` three times each, broke no promise. Nor did three sweeps of `sweep-bandwidth`, whose knees were 130, 99 and 118. In the first, the lab ran late at three loads.
- In one `fleet-lost`, three workers exited with 0 in the same second, during the warm-up. By reading, a worker does that only on a signal, and the lab had sent none. The sender was not found.
- `cheats`, on 12 cores, broke no promise and convicted no honest worker. It met every target but one: 29 fetches of 325,472 were excused, where none may be.
- `overload`, shrunk onto three starved cores with every job checked, broke "a rendition is bought once" 2 to 5 times in about 120,000. In the one case that was read, a gateway bought again 0.3 s after the workers had sent their results. Whether those had reached it was not traced.

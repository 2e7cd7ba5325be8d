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

So steady work costs the same, and failover is slower. A frozen gateway [keeps the segments that it may have paid for](bought-twice-after-a-pause.md), and about 290 times a player stalls for one. The target of 1.5 s is now missed.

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

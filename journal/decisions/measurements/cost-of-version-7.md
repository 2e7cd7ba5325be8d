# What the fixes since `f416694f` cost

`f416694f` and `75f181a0` ran `tombola-lab run scenarios/half-kestrel.yaml` alternately, three times each, on a virtual machine with 32 cores of an AMD EPYC that ran nothing else.

| | `f416694f` | `75f181a0` |
|---|---|---|
| p50, ms | 41.3; 40.5; 38.1 | 38.9; 37.3; 39.4 |
| p99 | 189; 95; 82 | 83; 80; 108 |
| p99.9 | 316; 167; 139 | 133; 144; 232 |
| Gateways' cores | 7.5; 7.0; 7.0 | 6.8; 6.4; 7.2 |
| Ledger nodes' cores | 2.4; 2.3; 2.2 | 2.3; 2.1; 2.3 |
| Seconds for which the cores waited for their host | 122; 253; 60 | 117; 4; 154 |

No segment was incomplete, no player stalled, and every audit was clean. Each build missed the scenario's p99.9 once, and the older its p99 too. The fixes cost this load nothing that shows above the host's noise.

## Cheats

`cheats.yaml` was cut down to four shared cores. The first run of each build is from an earlier commit.

| | `f416694f` | With the fixes |
|---|---|---|
| Cheats caught, of 60 | 43; 40; 40 | 42; 42; 40 |
| Wrong outputs listed | 240; 181; 256 | 260; 336; 293 |
| p99.9, ms | 737; 716; 694 | 1,150; 673; 1,140 |
| p99.9 without the `endless` cheats, once | 661 | 682 |

No honest worker was convicted. Each run with the fixes listed more wrong outputs than any without, and two had a worse tail. [Both were chance](cheats-before-and-after.md).

The full scenario ran once on `31eb0765`, on 20 cores of a shared machine.

| | The manual at `f416694f` | `31eb0765` |
|---|---|---|
| Cheats caught, of 60 | 41 | 42 |
| Wrong outputs listed | 231 | 313 |

None of its 600,000 segments was incomplete. The waits were 34.5, 67.5 and 427 ms at p50, p99 and p99.9. No player stalled, no honest worker was convicted, every target was met, and the audit was clean. Of 631,689 viewers' requests, 38 failed.
It listed about a third more wrong outputs. The two runs were not made in turn, and one of each cannot tell a cost from chance.

## Not timed

Real video has not been timed with the fixes, nor `half-kestrel` with those after `75f181a0`. Each bug's own file says what its fix costs in calls, formats and availability.

# Where the time goes at full size

The main job is `kestrel`: 6,000 channels, each of which ends a segment every 2 s. A segment's *wait* lasts from its last byte until an outside reader sees all four renditions.
It has no phases that machines finish together. So the tables give each stage of a segment, and how machines and gateways differ.

## The limit

| Part of the wait | Least, ms | How it was counted |
|---|---|---|
| The worker's last chunk | 27 | The top rendition needs 400 ms for 2 s, and its last chunk is about a fifteenth of that. Measured on an idle machine |
| Lease, copy, commit and reader | 5 | Measured on an idle machine, where a round trip takes 0.1 ms |
| **On one machine** | **32** | |
| The CPU for 3,000 segments a second | 6.5 cores of gateways | A bare relay of the same messages, in [gateway-wakings.md](../gateways/gateway-wakings.md) |

## One machine of 32 cores

`kestrel` for 60 s after a warm-up of 24, with `6ed46092` and `00734403` in turn, each under its own lab. The machine also plays all workers, senders and viewers. *Held back* is how long its cores waited for the host's, of about 4,000 core-seconds.

| Seed | Build | Held back, s | Incomplete of 180,000 | Of them gaps | p50, ms | Cores: gateways | Ledger | Workers | Audience | Audit |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `6ed46092` | 21 | 7,950 | 64 | 185 | 12.9 | 2.7 | 7.2 | 4.3 | P2 once |
| 1 | `00734403` | 76 | Not kept. Every player stalled | | | | | | | P2 once, P10 51 times |
| 2 | `6ed46092` | 401 | 52,303 | 402 | 1,210 | 11.5 | 2.4 | 5.8 | 4.5 | P2 once |
| 2 | `00734403` | 163 | 20,164 | 0 | 445 | 12.7 | 2.6 | 6.8 | 4.6 | P2 once |
| 3 | `6ed46092` | 86 | 0 | 0 | 106 | 11.6 | 2.6 | 7.6 | 3.9 | Clean |
| 3 | `00734403` | 147 | Over 1% | Not kept | About 940 | 13.0 | 2.5 | 6.2 | 5.1 | P2 6 times |

Only one run of six was whole, with a p99 of 816 ms and a p99.9 of 1,450. The others refused segments for lack of CPU. Two runs' first lines were lost, since only the end of their output was kept.

This is seed 2 of `00734403`:

| Stage | Typical, ms | Slowest 1% begins at | Limit |
|---|---|---|---|
| A task begins late | 0 | 1,230 | 0 |
| The last byte reaches the worker | 39 | 794 | 1 |
| The worker computes | 36 | 1,290 | 27 |
| Check, copy and commit | 144 | 1,540 | 3 |
| The reader sees it | 15 | 4,120 | 1 |
| **The wait** | **445** | **Refused** | **32** |

| | Median | 90% | Worst |
|---|---|---|---|
| The gateways' own p50, ms | 436 | 499 | 542 |
| Their late segments, of 18,000 | 8,828 | 9,489 | 9,732 |

| The cores' time | Computing | In the kernel, mostly sending | Stolen | Idle on a disk | Idle |
|---|---|---|---|---|---|
| | 61% | 22% | 3% | 0.6% | 13% |

Some thread was waiting for a core 71% of the time, and for a disk 1.7%.

**Why the last were last.** No gateway stands out: the machine is busy, and all wait for a core. Of the slowest 1% that were whole, 96% lost their time on the way to the reader, since a starved gateway serves viewers last.
A gateway's profile is flat. System calls have 20%, preemptions 6%, signatures 6% and copying 2.4%.

## Many machines

**The questions.** One machine cannot say these, since its nodes all starve together, and it cannot move 200 Gbit/s.

1. Before [slow gateways were avoided](../gateways/avoiding-slow-gateways.md), `kestrel-peak` left [39 to 191 segments incomplete](kestrel-peak.md), nearly all at a few machines whose hosts took CPU away. Is it whole now?
2. Its p99.9 was 2 to 4 s, against targets of 450 ms when calm and 1,000 through its failures. In which stage, and on which machines, is that spent now?
3. The first full run collapsed. Was that the machines, or the build? 48 gateways on 2 cores each, with `6ed46092` beside it, are the smallest network that showed the same.
4. Do the fixes for what those runs showed keep the full size from collapsing?
5. With 40 channels each, these machines are full. Are all 6,000 channels whole on 200 of them?
6. There, moved channels piled up on a few quick gateways. Does a limit on their share stop that, on 45 gateways?

Each gateway has a virtual machine of 4 cores, which also plays its share of workers, senders and viewers. Traffic crosses a tunnel that runs on those cores, with a round trip of 2 ms at best. Speeds differ between machines by up to two times.
The builds had two lines of tracing added, which log each segment's stages by the gateway's own clock. Every column is one run of 120 s. Late means over 450 ms.

**The limit here is about 55 ms:** the worker's 27, six round trips of 2, and 16 for a copy of 1.4 MB at the 700 Mbit/s that a machine's tunnel has to spare.

| Stage, ms: typical; slowest 1% | Limit | A tenth, on 20 machines (`fa1653bf`) | All, on 155 (`9e8407c7`) |
|---|---|---|---|
| The lease is confirmed | 2 | 6; 111 | 91; 5,788 |
| Workers, there and back | 29 | 37; 805 | 357; 5,242 |
| The second copy | 18 | 27; 267 | 160; 3,327 |
| The commit | 4 | 13; 87 | 120; 6,806 |
| The reader sees it | 2 | 9; 129 | 28; 7,019 |
| **The wait** | **55** | **107; 1,070** | **5,880; incomplete** |
| p99.9: calm; through the failures | | 1,460; 2,510 | |
| Incomplete | 0 | 0 of 36,000 | **160,717 of 360,000**, with 83,779 gaps |
| Audit | | Clean | P2 168 times, P9 12 and P10 33 |

| Machines: median; 90%; worst | A tenth | All |
|---|---|---|
| Their gateways' p50, ms | 102; 150; 214 | 5,680; ∞; ∞ |
| Their gateways' p99, ms | 791; 1,490; 1,920 | ∞ |
| Computing, % of the cores' time | 19; 25; 27 | 26; 30; 36 |
| In the kernel, mostly sending | 34; 39; 43 | 44; 46; 47 |
| Stolen | 8; 21; 40 | 12; 27; 50 |
| Idle on a disk | 0; 3; 5 | 0; 0; 2 |
| Idle | 32; 43; 49 | 18; 24; 46 |
| Some thread waits for a core, % of the time | 46; 55; 57 | 63; 68; 74 |

**Why the last were last, in the tenth.** Of 1,844 segments over 450 ms, about 1,200 came in the 14 s after the largest operator froze, with 26% of the workers. 230 followed the cheats' turn, which fills the referees' machines.
Across those, 557 were at one gateway whose host took 1.6 of its 4 cores. It had been avoided, came back empty, and was given all the channels of the next gateway that was avoided.

**Why the full size collapsed.** It was calm until about 4,000 channels were on air. Then delays made more work, in five ways that grow with the network:
[questions to all other gateways](../gateways/all-to-all.md), [copies that crowd onto a few](../gateways/passing-over-few.md), second requests, reads that went straight to the ledger, and [a group that kept changing its leader](../ledger/spread-by-cpu.md#a-busy-group-whose-own-node-is-passed-over).
Witnesses, requests to be spared and hedged copies are new since the earlier runs at this size. The hosts also took three times as much CPU as then.

### 48 gateways on 2 cores each

One run each, of 50 s, in this order, on the same machines. Those are full at about 16 channels each, and a gateway sends no channel away for CPU while it has under 25 of this size.

| Channels a gateway | Build | Incomplete | p50, ms | Gateways' cores | Stolen cores |
|---|---|---|---|---|---|
| 20 | `9e8407c7` | 15,880 of 24,000 | ∞ | | |
| 14 | `9e8407c7` | 144 of 16,800, with 125 at one gateway | 122 | | |
| 17 | With copies spread and readiness mended, but not the search | 4,590 of 20,400 | 1,721 | 24 | 20 |
| 17 | `9e8407c7` | 3,840 | 937 | 23 | 19 |
| 17 | `6ed46092` | 289 | 281 | 18 | 16 |

All three at 17 took 18 cores as the last channels came, and the first two then crept up. The release had the quietest hosts, which decides much on a full machine, so this does not show that it is the better build.

## After the fixes

155 machines could not be had again at first, so the first column has two thirds of the load on 105. The second has all of it on 205, which is 30 channels a gateway in place of 40. It also moves channels to any steady gateway, and not to the emptiest.

| Stage, ms: typical; slowest 1% | Limit | 4,000 channels on 100 gateways (`708c21a5`) | 6,000 on 200 |
|---|---|---|---|
| The lease is confirmed | 2 | 24; 2,033 | 17; 485 |
| Workers, there and back | 29 | 93; 1,894 | 51; 1,074 |
| The second copy | 18 | 90; 782 | 50; 534 |
| The commit | 4 | 37; 333 | 27; 636 |
| The reader sees it | 2 | 53; 1,262 | 26; 489 |
| **The wait** | **55** | **386; 4,800** | **227; 2,100** |
| p99.9: calm; through the failures | | ∞; ∞ | 4,370; ∞ |
| Incomplete; of them gaps | 0 | 1,488 of 240,000; 648 | **380 of 360,000; 36** |
| Players' stalls | 0 | 239 | 260 |
| Audit | | P9 14 times: fetches that timed out. Not traced | Clean |

| Machines: median; 90%; worst | 100 gateways | 200 |
|---|---|---|
| Their gateways' p50, ms | 383; 489; 1,500 | 221; 272; 337 |
| Their gateways' p99, ms | 4,100; ∞; ∞ | 1,960; 2,750; ∞ |
| Computing, % of the cores' time | 25; 28; 29 | 21; 23; 28 |
| In the kernel, mostly sending | 44; 46; 48 | 40; 44; 47 |
| Stolen | 9; 33; 63 | 7; 29; 52 |
| Idle on a disk | 0; 0; 2 | 0; 0; 2 |
| Idle | 21; 27; 41 | 30; 36; 48 |
| Some thread waits for a core, % of the time | 59; 64; 66 | 50; 56; 62 |
| Sent, Mbit/s | 1,630; 2,000; 2,200 | 1,160; 1,580; 2,240 |

The build without the fixes then ran on the same 105 machines, for 50 s. It did not collapse as 150 gateways had. **So no run shows the fixes' whole gain at 150 gateways.**

| The first 50 s on 100 gateways, one run each | Before (`c6a3e2a3`) | After |
|---|---|---|
| Incomplete of 100,000; of them gaps | 1,999; 890 | 893; 353 |
| p50, ms | 630 | 450 |
| Gateways' cores | 82 | 73, over all 120 s |
| Reads that passed the relays by, for each second since the start | 279 | 17 |
| Changes that the leaders sent, likewise | 70,600 | 5,900 |
| Requests that went to a second peer, likewise | 287 | 160 |
| Channels moved, likewise | 27 | 63 |

**Why the last were last, on 200 gateways.**

| Who | How many | Why |
|---|---|---|
| Eight gateways that had collected 64 to 107 channels, where the mean is 30 | 321 of the 380 incomplete | More work. Moved channels went to the few steady gateways with room, and stayed. These had no slack when the cheats turned or the operator froze. [Since limited](../gateways/passing-over-few.md#moved-channels) |
| Segments that waited for a referee | 23 of the 36 gaps, and 23% of the slowest 1% | Waiting for others. A late result is checked again, over the link that made it late |
| All, from 80 to 112 s | 50,762 of 80,345 late | Faults. After the money group's leader was paused, all five groups gathered on one node, and went together to five others in turn. The median commit took 264 ms at worst, against 20. The operator froze in the same time |
| All, in the 14 s after the cheats turned | 10,361 late | Disputes, and a ledger node whose host took 2 of its 4 cores |

## What stands in the way

The aim of twice the limit is missed: four times at the median on 200 gateways, and 14 times on one machine.

| Obstacle | The measurement that shows it | What would help |
|---|---|---|
| **Machines mostly send.** A channel of 6 Mbit/s makes its machine send about 39, since workers and viewers are there too. Here that crosses a tunnel with one thread | 40 to 44% of the cores' time is the kernel's. On 100 gateways a quarter of bare UDP round trips took over 60 ms. With 20 channels a gateway, in the warm-up, the median copy took 38 ms, and with 40 it took 90 | Real interfaces, or more machines. The second copy could also leave as the workers' chunks arrive, which would take most of its 50 ms off the wait. Not built |
| **A tenth of the machines lose 29% of their cores or more** | On 100 gateways, the tenth with the most stolen kept 14 channels each and still had a p50 of 1,300 ms, against 300 for the best tenth with 55. Their workers and senders cannot be moved | A gateway that comes back from being avoided should take channels slowly |
| **When most ledger nodes are passed over, the one that is left gets every group** | The five moves above. Each node was passed over or replaced within 1 to 14 s of taking them | The rule that gateways now have: pass over only a few. Busy groups would then stay spread. Not built |
| **Avoiding flaps** where many are about as slow | 1,525 times in one run, half of them for under 41 ms | A least time, which would let the cap be passed briefly. Not built |
| **On one machine, CPU** | The first table: 83% busy and 3% stolen, with 11 of the 27 busy cores the lab's own workers and audience | Less CPU in gateways |
| **A starved network breaks P2 and P10** | In five of the six runs on one machine, and in the collapse. Gaps came up to 2.5 s late, and a segment was bought at a second gateway after 550 ms of silence | Not traced: those records were not kept, or have only a sample |

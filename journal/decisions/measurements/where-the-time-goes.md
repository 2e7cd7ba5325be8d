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
The builds had two lines of tracing added, which log each segment's stages by the gateway's own clock. Every column is one run of 120 s.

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

# Where the time goes at full size

The main job is `kestrel`: 6,000 channels, each of which ends a segment every 2 s. A segment's *wait* lasts from its last byte until an outside reader sees all four renditions.
It has no phases that machines finish together. So the tables give each stage of a segment, and how machines and gateways differ.

## The limit

| Part of the wait | Least, ms | How it was counted |
|---|---|---|
| The worker's last chunk | 27 | The top rendition needs 400 ms for 2 s, and a fifteenth of it is left at the last byte |
| Lease, copy, commit and reader | 5 | Measured on an idle machine, where a round trip takes 0.1 ms |
| **On one machine** | **32** | |
| The CPU for 3,000 segments a second | 6.5 cores of gateways | A bare relay of the same messages, in [gateway-cpu.md](../gateways/gateway-cpu.md) |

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

`kestrel-peak-tenth` comes first, on 20 machines.

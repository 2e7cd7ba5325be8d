# The figures of the whole-segment design

Replaced by [baseline-whole-segments](baseline-whole-segments.md).

These were the manual's figures for `19020d4`. They are kept because other pages argue from them. They flatter the design, since its lab's workers
never shared a core: [the later baseline](baseline-whole-segments.md) shows by how much. [The manual](../../../docs/reference/performance.md) has today's.

The wait is the time from a segment's last byte until an outside observer sees all four renditions listed. The floor is the slowest
rendition's time on a healthy worker. A segment that lacks a rendition waits for ever. [The lab](../../../docs/internals/lab.md) defines the scenarios and each figure.

Unless a table says otherwise, everything ran on one virtual machine with 32 cores of AMD EPYC, with Go 1.26. In these scenarios:

- Workers waited in place of transcoding, with no [simulated cores](../../../docs/internals/lab.md#a-workers-cores), and an 8 KiB source was sent to a worker for each rendition. Today's lab shows longer waits, and has stricter targets. Sources are 8 KiB except in `full-bitrate`. Workers' disks are in memory; ledger nodes sync to a real one.
- Each worker serves two gateways where the default is three, and books are drawn within a minute.
- Most runs have `--set settle_s=0`, so their audit leaves out whether every win was paid. The first of `kestrel` has all of it, as do `smoke`, `cheats`, `empty-pockets` and `random-faults-long`.
- The code is `12ba818`. The machine's speed moves by up to a half with what its host is doing, and CPU figures move with it.

## The reference load

`kestrel`: 6,000 channels and 12,000 jobs a second for 120 s, on 10 gateways and 800 workers that are slow, freeze, die and cheat.
Three runs in a row, each of 360,000 segments with a clean audit.

| | Run 1 | Run 2 | Run 3 | Floor | Target |
|---|---|---|---|---|---|
| p50, ms | 416 | 416 | 414 | 400 | 432 |
| p99, ms | 531 | 531 | 527 | 505 | 606 |
| **p99.9, ms** | **898** | **895** | **888** | 545 | 981 |
| Incomplete segments | 0 | 0 | 0 | | 0 |
| Jobs run for each one offered | 1.067 | 1.067 | 1.067 | | 1.10 |
| Value paid for each unit listed | 1.058 | 1.058 | 1.059 | | 1.08 |
| Longest that a stalled worker kept a job, ms | 252 | 250 | 251 | | 300 |
| Gateway cores, all ten | 6.5 | 6.7 | 6.0 | | 7 |
| Largest gateway, MB | 334 | 335 | 333 | | 400 |

![Waits by percentile and over time](../../charts/whole-segment-figures.svg)

The tail is set by slow jobs that give no sign until they are overdue. Where they are slow for lack of CPU and their workers say so, as in `kestrel-starved`,
p99.9 is 653 ms (one run of 60 s, at `182f30c`).

## When CPU is short

**Those figures need CPU to spare.** The whole scenario takes about 19 of the 32 cores. On a slower machine of the same size, [the baseline](baseline.md) and
this code ran alternately, for 60 s each. *Stolen* is the time that its cores waited for their host. No run met every target.

| Commit | Stolen, s | Incomplete of 180,000 | p50 | p99 | p99.9 | Longest stall | Gateway cores | Paid for each unit listed |
|---|---|---|---|---|---|---|---|---|
| Baseline | 134 | 153,222 | ∞ | ∞ | ∞ | 5,020 | 6.7 | 1.70 |
| This code | 151 | 65,232 | 5,140 | ∞ | ∞ | 5,010 | 9.5 | 1.11 |
| Baseline | 194 | 139,404 | ∞ | ∞ | ∞ | 5,030 | 7.7 | 1.58 |
| This code | 21 | 0 | 462 | 983 | 1,300 | 628 | 7.3 | 1.06 |
| Baseline | 58 | 137,146 | ∞ | ∞ | ∞ | 5,080 | 8.1 | 1.55 |
| This code | 10 | 0 | 438 | 720 | 978 | 391 | 7.2 | 1.06 |

A gateway that stays short [refuses some channels](../../../docs/reference/refusals.md). That keeps the promises and the cost, but it lists less than its CPU
could carry, because the refused channels' readers keep reconnecting:

| Held, with `taskset`, to | Listed | Paid for each unit listed |
|---|---|---|
| `kestrel` on 18 cores of the slower machine, 40 s, at `182f30c` | 48%; 55%; 55% of jobs | 1.08; 1.08; 1.14 |
| `uneven` on 3 cores of a busy machine, where it needs 8, 40 s | 7% of jobs | 1.15 |
| `overload` on 13 cores, beside two other scenarios | 0.83; 1.18; 0.67 of the fleet's capacity | 1.04; 1.01; 1.05 |

## Faults, overload and real sizes

Each audit was clean. The last four scenarios shared the machine with others.

| Scenario | Figure | Runs | Target |
|---|---|---|---|
| `kestrel-failover` | p99.9, ms | 1,280 in each of four | 2,000 |
| | Incomplete segments | 0 in each | 0 |
| `overload` | Renditions listed, against the fleet's capacity for whole ladders | 1.17; 1.14; 1.17 | 0.9 |
| | Back to normal waits, s | 0; 0; 0 | 5 |
| `full-bitrate` | Gateway CPU over the floor | 1.02; 1.04; 1.05 | 1.3 |
| | Channels for each gateway core | 203; 215; 196 | |
| `smoke` | Incomplete segments | 0 | 0 |
| `empty-pockets` | Deposit issued before the first refusal; resumed after | 99.4%; 120 ms | 90%; 2 s |
| `empty-pockets-small` | The same, for 2,000 accounts | 90.6%; no later refusal | |
| `random-faults-long` | Broken promises in 30 minutes | 0 | 0 |
| | Largest gateway and ledger node in each tenth of the run, with channels coming and going | 106 to 139 MB; 166 to 209 MB | Flat |

Overload lists more than capacity because it drops the dearest rendition. In `full-bitrate`, sources and viewers use plain HTTP, as behind a
proxy, while the floor moves all of its bytes over TLS.

## Uneven traffic

A third of the reference on 10 cores, beside other scenarios. One run each, with `--set duration_s=40`. No segment was incomplete, and each audit was clean.

| `uneven-` | What is different | p50 | p99 | p99.9 | Floor's p99.9 | Longest stall |
|---|---|---|---|---|---|---|
| `big-account` | One account has half of the channels | 418 | 534 | 891 | 543 | 237 |
| `hot-channel` | One channel has half of the viewers | 420 | 540 | 902 | 543 | 250 |
| `burst` | Half of the channels start in one second | 416 | 536 | 897 | 544 | 246 |
| `churn` | Channels come and go | 418 | 535 | 890 | 542 | 243 |
| `cost` | Costs differ fivefold | 205 | 1,120 | 1,450 | 1,200 | 245 |
| `operator-stall` | The largest fleet stalls | 416 | 542 | 920 | 543 | 245 |
| `slow-service` | Jobs take up to 1.8 s | 1,830 | 2,450 | 4,160 | 2,470 | 244 |
| `same-instant` | All segments end together, five jobs for each slot | 1,280 | 1,880 | **2,290** | 543 | **1,400** |
| `far-workers` | Workers of very different sizes, 20 to 150 ms away, which the floor leaves out | 498 | **765** | 1,080 | 543 | **421** |

Bold figures miss their scenario's target, as does the pay of `slow-service`, at 1.083. A stall is timed from the segment's sending until another worker has the job,
so it includes a wait for a free slot and a distant worker's round trip. In `kestrel-failover` it reads 303 to 1,050 ms. In the one run that was traced, every case over 280 ms
was a segment that had first spent 810 ms at a paused or cut-off gateway.
A worker never queues, so in a nearly full fleet each slot idles for a round trip between jobs. Give a distant fleet a third more slots.

## More machines

One virtual machine of 8 cores for each ledger node, and one of 6 or 8 for each gateway with its 80 workers, joined by tunnels that use those cores too. One run of 60 s each,
with [`prepare`, `host` and `merge`](../../../docs/internals/lab.md#several-hosts). The machines of the three runs differ in speed by up to a factor of two.

| | `kestrel` | `threefold` | `tenfold` |
|---|---|---|---|
| Commit | First version | First version | `f26aefe` |
| Machines | 15 | 35 | 105, AMD EPYC |
| Jobs listed a second | 12,000 | 36,000 | 120,000 |
| Incomplete segments | 0 | 0 | 0 |
| p50, p99 and p99.9, ms | 423, 536, 939 | 426, 542, 940 | **439**, 570, 952 |
| Gateway CPU for a job, µs | 476 | 505 | 379 |
| Ledger CPU for a job, all five nodes, µs | 214 | 148 | 51 |
| Largest gateway and ledger node, MB | 374, 630 | 406, 1,776 | **421**, 2,930 |

At ten times the load the median misses its 432 ms, and a gateway its 400 MB. What holds the median up is the ledger's [wider batches](../../../docs/internals/ledger.md) for 100 gateways.
No machine was over 42% busy. The next limit is the ledger nodes, each of which holds every group. `kestrel` was not run on those machines, so the target of 1.3 times its CPU for a job
is not checked there; on the one machine above it costs gateways 500 to 560 µs. An earlier commit [collapsed on slower machines](scale.md), where this one has not been tried.

With 10 ms between all machines, the first version's `kestrel` had a median of about 510 ms. Cutting off two ledger nodes, and a power loss on one, left no segment
incomplete. At `fa10cc1`, with three power losses of all ledger nodes, one of a single node and a partition, `hosts-faults` left 553 of 15,093 segments incomplete, and broke no promise.

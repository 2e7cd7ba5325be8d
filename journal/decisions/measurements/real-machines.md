# Streaming on real machines

## The question

`kestrel` barely fits one 32-core machine that also plays its load. Does the design meet its targets when each part has enough CPU, and what gives way first at real sizes?

## The machines

Virtual machines of 2, 4 and 8 cores of AMD EPYC, on shared hosts. At most 46 could be had. Their traffic goes through a tunnel that has one thread on each machine, with a round trip of 3 ms at best.
With all sending to all, each received 1.6 to 4.9 Gbit/s, and 3.0 at the median. Every figure is one run, with `settle_s=0` unless it says otherwise.
Clocks differ by tens of ms, so the report's split of the wait into its parts means little here.

## `kestrel`

| Commit | Gateways | Other hosts | Ledger hosts | Incomplete | p50, p99 and p99.9, ms | Audit |
|---|---|---|---|---|---|---|
| `1689a31` | 10 | 9 | 2 cores | 4, in a stall of 3 s | 90, 493, 3,110 | P10, 4 times |
| `7627215` | 10 | 41 | 2 cores | 0 | 97, 315, 628 | Clean |
| `091e2a2` | 40 | 41 | 2 cores | **65%** | ∞ | Not run |
| Ten minutes later, for 90 s | 30 | 36 | 8 cores | 0 | 77, 167, 386 | Clean |

The targets are 80, 177 and 327. In the first run each tunnel took three quarters of its core. I had expected more gateways to cure that, and they moved the limit to the ledger:
its first node led every group, on two cores, and a leader's packets grow with the number of gateways. Leaders now [spread with the load](../ledger/one-leader.md). That run was not repeated.

In the last run, 12 sampled segments took over 300 ms. Eight had a worker that froze or died in their last 320 ms, or just after. The other four were waiting for a check, in the seconds when the cheats turned.
Three of those had an honest worker, probably one that was in a dispute, which has all its other jobs checked.

## Real sizes

`kestrel-real-size`, scaled down, with one gateway on each host. A channel puts about 35 Mbit/s each way on its host's link, since workers and viewers share the hosts.

| Channels | Hosts | Build | Incomplete | p50, p99 and p99.9, ms | Audit |
|---|---|---|---|---|---|
| 500 | 9 | `7627215` | 0 | 78, 208, 747 | Clean |
| 900, past the links | 9 | `0fa772f` | 12.5%, all but three refused | 139, ∞, ∞ | Clean |
| 800 | 27 | Whole segments, `142d7aa` | 568 of 24,000 | 605, ∞, ∞ | Clean |
| 800 | The same | `9adcc19` | 96, each a missing rendition | 58, 638, ∞ | Clean |
| 1,200 | 41 | `091e2a2` | 0 | 105, 257, 1,150 | Clean |
| 2,000, at the slowest links' limit | 41 | `7627215` | 3% | 167, ∞, ∞ | [Seven findings](#findings) |
| 1,000, with faults and `settle_s=75` | 36 | `119ae33` | 905 of 50,000, with 125 gaps | 69, ∞, ∞ | Clean |

The last had a site with a fifth of the nodes and the ledger's leader paused for 20 s. Later, three of the five ledger nodes lost power together, and were started 3 s after.
In it and in the run of 800, channels stayed stepped down after the trouble had passed. [Admission](../overload/admission.md) has since been changed for that, and not tried here.

6,000 channels would need about 140 of these machines, and `tenfold` more. Neither was run.

## Findings

The run of 2,000 broke P8 twice and P10 five times, in three segments. In each, tasks or results seem to have spent seconds on a full link, where the audit allows 500 ms unless it is told of a cut.
One gateway's tasks arrived 3 s after the request that they were for. The record has no time of sending, so this is not shown, and the findings stand.

## One machine

`kestrel` alternately with whole segments, on a 32-core virtual machine with nothing else to do. Neither fits.

| | Incomplete, of 360,000 | Of which gaps | `pay_ratio` | Gateway cores | Findings |
|---|---|---|---|---|---|
| Whole segments, `142d7aa` | 40%; 38%; 40% | 14; 1,437; 5 | 1.05; 1.05; 1.05 | 10.7; 11.0; 10.6 | P10: 30; 0; 12 |
| Streaming, `744f91a` | 27%; 23%; 26% | 17,612; 12,412; 14,002 | 1.21; 1.16; 1.18 | 12.4; 12.5; 12.4 | P10: 456; 252; 226. P8: 7; 25; 2 |

Streaming lists more, and fails worse: admission holds channels that the machine cannot carry, because workers, ledger and load are starved along with the gateways.
The records were not kept, so the causes of these findings are not known. A fifth of the load on three cores [no longer shows any](../overload/buying-in-overload.md#results).

Forty minutes later, `1d49eb3` listed everything on another machine of the same size, with clean audits. So the load sits at the edge of what 32 such cores carry. Whole segments were not run beside these.

| Length | p50, p99 and p99.9, ms | p99.9 over the floor | Longest stall, ms |
|---|---|---|---|
| 60 s | 54, 162, 383 | 0.70 | 240 |
| 120 s | 54, 163, 311 | 0.57 | 1,220 |
| 120 s | 54, 166, 355 | 0.65 | 1,210 |

The 5 s in which the cheats turn have a p99.9 of about 760 ms, and count double in the short run. The long stall was not traced.

## Uneven loads

Each scenario at a fifth of `kestrel`'s size for 40 s, alternately with whole segments, three times on each of two 8-core machines. `kestrel` and `kestrel-withhold` had one machine. Streaming is `9adcc19`. Every audit was clean.

| p99.9, ms | Whole segments | Streaming | Its median, against theirs |
|---|---|---|---|
| `kestrel` | 1,980 to 2,040 | 400 to 550 | 61 against 558 |
| `kestrel-withhold` | 1,970 to 2,140 | 798 to 847 | 65 against 613 |
| `uneven-far-workers` | 1,960 to 2,040 | 1,980 to 2,170 | 180 against 630 |
| `uneven-slow-service` | 3,990 to 4,240 | 2,230 to 3,460 | 307 against 1,830 |
| `uneven-same-instant` | 2,590 to 2,710, and ∞ once | 2,600 to 2,850, and ∞ three times | 845 against 1,800 |

Both builds lost one segment in two of the six slow runs. The same instant is limited by the machine: the lab itself ran 70 to 280 ms late.
Among far workers, small ones fall behind on a ladder that has more threads than they have cores. A result that has lagged is sampled again, and then waits for a referee to start from nothing.

## Again, with the mailbox and the trim

65 machines could be had: five of 8 cores for the ledger, and 60 of 4 cores, each with a gateway and its share of the workers and the audience. With each sending to eight others, each received 1.8 to 3.5 Gbit/s,
and 2.5 at the median. Other machines of ours were running shocks on the same hosts at the time, which probably slowed both. Every figure is one run, with `settle_s=0`.

| Scenario | Channels | Build | Incomplete | Of which gaps; refused | p50, p99, p99.9, ms | Largest gateway, MB | Audit |
|---|---|---|---|---|---|---|---|
| `kestrel-real-size` | 2,400 | `586289e` | 3,183 of 144,000 | 210; 1,761 | 114, ∞, ∞ | 4,289 | P8, 7 times |
| | 2,400 | `3c29e67` | 942 | 23; 0 | 111, 1,890, ∞ | 2,342 | Clean |
| | 1,920 | `5c0721f` | 402 of 115,200 | 0; 0 | 90, 328, ∞ | 1,887 | Clean |
| | 1,920 | `3b7c80e` | 577 | 277; 0 | 102, 1,540, ∞ | 2,081 | P10, once |
| `kestrel`, 20 gateways | 6,000 | `49ba371` | 0 | | 99, 533, 1,010 | 527 | Clean |
| `threefold`, 60 gateways | 18,000 | `49ba371` | 2 of 1,080,000 | 2; 0 | 139, 839, 1,400 | 602 | Clean |

A job cost gateways 1.16 ms in `kestrel` and 1.18 ms in `threefold`, so that cost does not grow with the network. The ledger took 2.5 and 6.9 cores.

No run at real sizes was whole, and the trouble was never general:

- At 2,400, 36 of 43 sampled losses were at two gateways. One had a full link: 40 channels are 78% of the slowest. The other had drawn 6 workers where the mean was 11, since each worker gets 2 of 60 gateways, and it trimmed all run while the network was half idle.
- Drawing more workers would change the assignment that collusion rests on. So a gateway that trims now advises publishers to move to one with room. The last run had that, and cannot show its gain: 160 of about 230 logged gaps were on four hosts whose traffic stalled for seconds.
- That run's finding is one task that a worker read 7.2 s after the last byte. The record has no time of sending, so a stalled link is likely but not shown, and the finding stands.
- In the tail of the small sizes, half of the wait is the listing: the copy and the commit cross a tunnel that has one thread.

Three runs of `kestrel-real-size-peak` at this size were lost to mistakes in running it. In the first, the last run's ledger hosts had not ended. In the other two, the plan had been copied to the ledger hosts and not synced, so the power cut emptied their config files. Sync before cutting power.

`kestrel-real-size-peak` then ran on `3e7337a` with 360 channels and 9 gateways. One ledger host started late, so the loss of the site cost the quorum for 20 s, and 3,352 of 25,200 segments were gaps.
P1 to P9 held through that, a power cut on ledger hosts and a rolling restart. P10 broke for one segment: a gateway that had been paused for 20 s began its jobs a second after the position was decided. That is not traced.
The gateway sent those jobs 6.4 s after the last byte, and cancelled them 53 ms later.

A second try had the same flaw, because the last run's ledger node still held its port. It had 3,286 gaps and a clean audit. So a site's loss with the quorum intact has not been run on real machines with this build.
In both, the rolling restart of 9 gateways made 2 gaps or fewer, but about one segment in eight lacked a top rendition meanwhile.
On one machine of 32 cores, with 240 channels and 9 gateways, the loss of a gateway, the largest operator and the site left none of 7,789 segments incomplete. p99.9 until listed was 1,220 ms, and the audit was clean.

## On 27 machines, after the fixes for stale sends and small fleets

Five ledger hosts and 22 gateways, all of 4 cores, with other machines of ours running shocks meanwhile. The links were not measured again. At 33 channels a gateway they are about half used, where earlier runs used 32 to 40.

| Scenario | Channels | Build | Incomplete | p50, p99, p99.9, ms | Largest gateway, MB | Audit |
|---|---|---|---|---|---|---|
| `kestrel-real-size`, 90 s | 720 | `814b19e` | 1 of 32,400 | 104, 462, 1,770 | 1,986 | Clean |
| 60 s, seeds 1, 2 and 3 | 720 | `53ef638` | 0 of 21,600 each | 75, 217, 407; 72, 186, 358; 85, 381, 841 | 1,927 | Clean |
| 60 s, seed 1 | 720 | `586289e` | 0 | 78, 258, 805 | 2,828 | Clean |
| `kestrel-real-size-peak` | 660 | `53ef638` | 44 of 47,520, none a gap | 109, 3,380, 5,120 | 2,700 | Clean |
| `kestrel` | 6,000 | `710f90d` | 0 of 180,000 | 73, 276, 497 | 524 | Clean |

The first row was on other machines. The old build is whole at this size too, so these runs show a smaller gateway and no clear gain in the wait. They do not show that the losses at 60 gateways are cured.
In the tail, listing takes 120 to 360 ms: the copy and the commit share a tunnel of one thread with the media.

At the peak, the site's loss cost 7 top renditions and waits of up to 5 s. The power cut came at 88 s, 2 s before the rolling restart began, and the two together cost the other 37.

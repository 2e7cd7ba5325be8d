# Admitting at the pace of the evidence

Replaced in part by [one-cut-off](one-cut-off.md).

## The problem

With [the last controller](admission-yes-or-no.md), a machine that was short of CPU turned the excess into gaps, and [did worse than the release before](../measurements/shocks-measured.md).
`starved` had 101, 1,455 and 4,452 gaps, and once 17,678. `flood` had 0, 82 and 856.

All runs below are on virtual machines of 8 cores, whose speeds differ by half. Each figure is one run, and other parts changed between them too.

## What a starved machine looks like

Admission was switched off, and channels arrived evenly on 7 cores. Medians of three gateways, over 3 s:

| Channels a gateway | Machine busy | Threads | Lag, ms | Lease, ms | Last byte to listing, ms |
|---|---|---|---|---|---|
| 205 | 81% | 2 | 1 | 6 | 73 |
| 307 | 89% | 2 | 14 | 18 | 123 |
| 386 | 92% | 2 | 29 | 24 | 195 |
| 460 | 94% | 7 | **3** | **14** | 202 |
| 563 | 98% | 3 | 72 | 220 | 1,533 |
| 461 | 98% | 7 | **12** | 107 | **4,630** |

- **The lag lies.** With many threads a gateway reads its sockets at once, while each thread gets a fifth of a core. Its scheduler is one goroutine, and starves. So do the ledger and the senders beside it.
- **The knee is a cliff.** A machine at 98% was calm for 14 s, until a hiccup. Publishers then moved, each gateway counted 1,000 channels in place of 667, and it did not recover.
- **Use is far from linear.** 1,200 channels take 80% of a fast machine, and 1,900 fit, since a busy process does more for each waking.

## The signals that were tried

| Delay for the CPU | `starved`: gaps in 40 s | Why |
|---|---|---|
| The lag, and on a busy machine the time of a lease | 17, 403, 1,990 | A lease does not pass through the scheduler. It read 25 ms while segments took seconds |
| The lag, and on a busy machine the segments' whole wait | 0, 6, 0 | Kept |
| That, and a machine over 97.5% counts as late | 10, 0, 50 | It still crept up to 95%, and stayed on two threads with a lag of 30 to 250 ms |
| **That, no growth past 93%, and threads as below** | **0, 0, 0** | 64 to 71% of segments were whole |

The wait comes from Little's law: segments that have ended and are not listed, over channels, times 2 s. A list of finished waits would be as late as the waits themselves, and empty in the worst case.
The kernel's pressure files were not used. They cover the whole host or a control group, and not the cores that the process may use.

Viewers are meant to fill a gateway and give way. So where the process takes ten times what its channels nominally cost, only its lag counts. Review found that case; it has a unit test and no run.

## The pace

A new channel's whole cost shows only after its first segment has ended. So demand may exceed that of 2.25 s ago by three times what the machine's use was short of 93%, and by less as the delay nears 100 ms.
On a resource that is linear after all, that overshoots by at most a fifth, for one period.

| `flood`, 1,000 starts in 2 s | Refused | Gaps | On air: p99.9, ms |
|---|---|---|---|
| No admission | 0 to 92 | 556, 795, 625, 0 | Gaps; 1,600 on the fastest machine |
| Growth judged by the use before the flood | 532 | 0 | 1,290 |
| **By the median use since** | 704, 801 | 0, 0 | Under 1,000 |

The target is at most 250 refused with that wait under 1,000 ms. No setting met both, so the channels on air were preferred. Holding starts in a queue was not built: a publisher leaves a start that is silent for 800 ms, and asks again after a refusal anyway.

## What a refusal still costs

Two gateways that share one core, with 1,000 viewers, carried 470 of 700 channels, 416 of 1,100, and 243 and 455 of 2,400, with no gap. The knee was not measured; `base` suggests about 500 a core.
Refused senders and the viewers of their channels take the rest. Ignoring the machine's use while most channels are refused gave 375 and 500, which is no clear gain, and was dropped.

## Cuts

A cut was at most a fifth every 4 s, which lost the race with the moves that it caused. It is now 15% for each 700 ms of wait, up to half.
The slow probe, with its count of cuts, gave way to one rule: the demand that was too much is not tried again for 5 s, and twice as long after each failure.

The backlog after a ledger outage sent young channels away from a fleet that was 38% full. When most channels are overdue, nothing is now cut for the next 6 s, as after the gateway's own pause.

## Threads

| On a lag of 10 ms | Result |
|---|---|
| Four times as many, for 3 s after a channel moves in | In overload that is always, and eight threads starve each other |
| Twice as many, always | Four threads were good up to 99%, and then came seven |
| Twice, if 0.6 of a core is idle | It settled on two and could not leave them |
| Four for each core that the process gets | They grow only while that gains CPU. But each collection set it off, and `base` took 3.2 cores on five or six threads, in two runs; two others took 2.5 and 2.7 |
| **About as many, after two such samples in a row** | Kept. 2.4 cores in one run |

## Links

Five channels of 6 Mbit/s on two links of 50 Mbit/s lost 89 of 100 segments, at 28 times the price, and the meter read no delay at all.
A quarter of the packets were dropped, so peers seemed silent, which cleared the samples, and few segments got as far as a copy.

| Signal | Gaps with 4, 5 and 9 channels at 50 Mbit/s | With 8 and 18 at 100 |
|---|---|---|
| Copies, and the wait for renditions | 29, 5, 160 | 0, 0 |
| Copies, and retransmissions past 4% | 3, 8, 7 | 5, 25 |
| **Retransmissions by their square; a harmful link is trimmed at once** | **0, 0, 1** | **0, 0** |

The share of TCP segments that are sent again was under 3% on a full link that coped, 6% as it slipped, and 10 to 20% in a collapse. It moves a second or two before copies do.
It is the whole machine's figure. In the lab that covers every node, so it also shows loss on the way in, which a real gateway would see only in its copies.
Late sources had been a third judge of the link. They never fired in these runs, since a paced source wins its share, and they are gone.

In the second row, the controller took any fall in the delay for a cut that was working, and waited 12 s. Under a harmful delay only a fall of a quarter now counts.

**False verdicts.** With 2 Gbit/s and 40 ms between gateways, a copy's speed put the link at an eighth of its size, and half of 60 starts were refused at first. The time of a copy that arrives has no round trip in it. With that speed, none was in the measured part.

On real hosts some starts were still refused in the ramp, but at half of the link's size and no longer at a tenth. They went elsewhere.

**A cut-off peer** made both survivors read a full link, and trim for 13 s. Everything that is sent to it times out, and the lab's nodes share the kernel's counters.
Timeouts are now left out, and a gateway that is short of CPU takes all of that wait off its copies. The two were changed together; neither of two later runs blamed the link.

**Probing costs.** At 500 Mbit/s and 2.5 times the load, a step of 55% followed a delay that had only just passed, and runs had 21, 26 and 64 gaps. Judged by the mean delay of the last 5 s, two had 2 and 0.

## The fleet

The pace let in one typical channel at a time, so one that cost twice as much never fitted a small fleet. Any channel is now one step.
A first segment is always weighed, which a gateway with no history had skipped. Credit is smoothed over 2 s, within a ladder of its last value, in place of its trough.
Checks take 9% of what channels do, and not 5%, since each decodes again. With 5%, a full fleet read 98% busy and trimmed.
A real worker's cost rises by a fifth once all its cores are busy, so the last channel to fit is often one too many. One that takes the fleet past 80% now stays new for a minute, and leaves before any other is trimmed.

## What did not help the ledger

| Idea | Result |
|---|---|
| The gateway's governor on each node, again | 530, 618 and 590 millicores a node without it, and 571, 536 and 581 with it, in turn on a noisy host. The tail was longer |
| Pace three nodes' batches like five's | 0.73 and 0.76 cores in `base`, against 0.70 and 0.78 on other machines |
| After a split vote, stand again in the members' order | The simulator showed no repeated split for it to cure |

`BenchmarkLedger` with 100,000 channels and 100 gateways did not keep up in four runs on one machine of 32 cores. Its generator was 4 to 16 s late at the median, and 61,000 to 236,000 calls failed.
The nodes took about 2 cores each, held no election, and answered a lease in 23 to 30 ms at the median. The last release did not finish its one run there in 85 s. So whether the ledger or the generator is the limit is not known.

# Work that is paid for can become a gap

Replaced in part by [the network's fund](../../decisions/payments/fund.md).

**Found by** the lab, on starved machines and collapsed links, and shown by a model-run check of clients' histories.

**How it shows.** A gateway's link drops to 5 Mbit/s under 12 channels. In two runs of three the gateways bought 144 and 272 more than the 8,384 that was listed, which is two to four segments. A ledger that pauses, or a machine that starves, does the same to the segments then in flight.

`sweep-bandwidth` once paid 2.34 times what it listed. One run of its largest step, on a busy machine, paid 1.92 times, with a clean audit: 234 of the 461 segments that were taken became gaps, and nothing was bought twice. So that is the same fault, and a large one. A crowd that comes at once is admitted before the link shows that it is full.

**Cause.** The fault begins after the workers have the trailer. They deliver, so P8 says that they are paid. The listing then misses its 6 s, so P2 says that it is a gap. Tombola has no money but the broadcaster's to pay them with.

**What was cured.** Tracing each such ticket in the outside checker's runs found two kinds that need not have been bought or lost: [jobs that a starved worker finished after their cancels](cancel-unread-behind-trailer.md), and [renditions just behind a late segment's first](../scheduling/last-call-splits-a-ladder.md).

That step of `sweep-bandwidth` is a fault of CPU more than of the link. With five cores it had no gap in four runs, and paid 1.05 to 1.15 times what it listed. With two, over 220 segments became gaps in each run, and it paid 3.3 to 6.1 times.

**Why the first loss stays.** Take two runs that are the same until a worker signs its result. In one, the ledger then pauses for 6 s. The gateway cannot tell them apart when it buys, so it buys in both or lists nothing in either.
In the second, P2 forbids the listing, and P8 says that the worker is paid. So the broadcaster pays for a gap, unless someone else has money.

| Considered | Why not |
|---|---|
| Hold a trailer back while the listings under way have taken over half of the time that its segment has left | Built, and taken out again. `starved` paid for 774 renditions of gaps with it, and 728 without. On two cores, that step listed less and paid 5.6 and 13 times as much. A starved ledger answers in bursts, so what was held back was bought later, with less time left |
| Void the tickets of a gap | Honest workers would pay for the network's trouble. A sender could also have work for nothing by making its own gaps |
| List it late | That breaks P2 |
| Refund the account from a fund of the network's | It is the only whole cure, and a new feature: the ledger has no such account |

## A trouble that lasts

That argument covers only a trouble's onset. The gateway had no memory of its losses, so it went on buying for as long as the trouble lasted.

**Fix.** The scheduler has a circuit breaker for each channel, in `breaker.go`. A segment is bought when its trailer leaves, and lost if it is not listed 6 s after its end. A loss trips its channel's breaker if the channel has had no listing since that purchase.
The channel then buys one new segment at a time. After a lost probe it waits at random, the longer the more of its account's channels have tripped [and are still on air](../overload/rest-outlasts-its-sharers.md). Its own listing closes its breaker, and ends the wait of as many others as the gateway has had listings in a row. No rule looks at how long a listing took.

**A stricter breaker was built first, and taken out.** It bound the whole gateway. Each purchase needed a recent listing that took under half of the time left, and so did the queue of open purchases. Quick listings lent that evidence to other channels.
It cut the loss far more, as the table shows. But a model-run test of it found two healthy networks that it kept off air. With listings of 2 to 3 s, one pause of the ledger left 900 of 1,056 segments held back, since no listing was quick enough to lend anything.
And one channel that always missed its 6 s took every probe, so other accounts listed 0 of 114. Both came of guessing from a listing's time whether the next would fit. A gap that could have been listed is worse than one that was paid for.

The checker's network of 36 channels and four gateways ran on two cores. All its nodes shared one with ten busy loops, from 10 s to 70 s. Other work kept the machine's load near 150. The table has paid gaps, with segments listed in brackets, one run for each row.

| Build | 10 s | 20 s | 30 s | 40 s | 50 s | 60 s | 70 s |
|---|---|---|---|---|---|---|---|
| Before | 57 (27) | 50 (2) | 79 (1) | 64 (4) | 68 (3) | 64 (2) | 8 (167) |
| A breaker for each channel, with evidence from quick listings | 52 (31) | 15 (8) | 16 (29) | 18 (21) | 13 (11) | 8 (16) | 0 (189) |
| One for the gateway, whose backoff any quick listing reset | 52 (26) | 8 (12) | 8 (8) | 10 (14) | 5 (17) | 6 (14) | 6 (136) |
| The stricter one, with backoff and the queue | 52 (36) | 1 (14) | 4 (22) | 1 (21) | 2 (14) | 3 (20) | 2 (174) |
| One for each channel, which any listing closed | 60 (47) | 46 (4) | 83 (17) | 71 (14) | 58 (8) | 67 (11) | 11 (180) |
| **As it is now** | 45 (10) | 34 (1) | 34 (2) | 28 (4) | 27 (20) | 23 (17) | 4 (235) |

In the scheduler's simulation, 40 channels meet a ledger that lists nothing. From 20 s to 140 s into the trouble, 2,240 gaps were paid for, and now at most 45 are. If it lists a quarter of them, about 840 a minute were paid for. The stricter breaker paid for none, and this one pays for 180.

These were steps toward the stricter one:

| What failed | Why |
|---|---|
| A breaker for each channel | Each lost up to four segments before it tripped, and admission and publishers kept bringing other channels. `sweep-bandwidth` on two cores bought as many gaps as before |
| Evidence from a channel's own listing alone | A segment is bought 2 s after it is let in, so too many came in before any was slow |
| A plain limit on open purchases | The oldest segment took each free place, with the least time left. The simulation lost 138 where it had lost none |
| Binding every channel from the first loss | A channel whose source aborted every ffmpeg cost a new one its top renditions, which an older test caught. |
| Probes that ignored the queue | A stale one was lost, and the cycle began again |

A probe could be free if it ran on a referee, or if a gateway rehearsed a copy and a commit. Neither shows whether workers' results come in time, so neither was built.

**Bound.** A trouble in which nothing is listed costs each channel the three segments that are bought before its first loss is known, and one probe. A backlog after a pause is such a trouble.
Each account then loses a probe about every 4 s at each gateway. Some probe must be paid for, since a trouble can begin at the trailer, and a gateway that never bought again would never recover.

**What is left.** The probes go on for as long as the trouble, and each listing lets more be bought. So the loss still grows with the trouble's length, at a half to a fiftieth of its old rate. That is not shown to be unavoidable. The stricter breaker needs a way back that does not depend on how quick listings are.

The checker's other scenarios ran on three cores with the stricter breaker, and broke no rule of P8. All that they broke of P10 was at an onset or a probe, or within [the bound for a pause](bought-twice-after-a-pause.md), but for [a silent sender](bought-twice-after-a-hiccup.md) and [a silent referee](../checks/silent-referee-loses-checked-rendition.md).

| Scenario | Positions | Paid gaps | Segments bought twice |
|---|---|---|---|
| `freezes` | 2,092 | 1, as its gateway woke | 2, which ended as a pause of 12 s began |
| `links` | 2,313 | 5 | 2, in the first 4 s of a collapsed link |
| `ledgerpause` | 2,406 | 10, of which 9 ended as a pause of 7 s began | 0 |
| `sleepers` | 1,958 | 12, all in the backlogs after every worker had been paused | 0 |
| `starved` | 2,618 | 98, of which 48 were at one onset | 1, in part |

A segment that is listed in part has the same cause, on a smaller scale: a late rendition crosses its cancel, and P8 pays it. That does not trip the breaker, since holding the segment back would lose its other renditions too.

**Cost.** After a trouble of over 12 s, the first channel comes back with the first probe, about 4 s later and seldom over 20 s. The rest follow within a few segments. Workers are not paid for the start of a segment whose trailer is held back, which happens once after a loss.

**Tests.** `TestTroubleInWhichNothingIsListedCostsTheSegmentsInFlightAndProbes`, `TestChannelsWhoseListingsAreSlowAreBackSoonAfterAnOutage` and `TestChannelThatLosesEverySegmentKeepsNoOtherFromComingBack`, in the scheduler.
Two are marked as expected to fail: `TestSegmentThatBecomesAGapByTheNetworksFaultCostsNothing` for the first loss, and `TestTroubleInWhichSomeSegmentsAreListedStopsCostingGaps` for what is left.

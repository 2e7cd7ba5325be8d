# Trimming ladders in the scheduler

Replaced in part by [fewer-layers](fewer-layers.md).

## The problem

A segment waited for room for its whole ladder until it was too late for any of it. With two thirds of the fleet silent, earlier runs of `fleet-lost` had 742 to 2,113 gaps,
though the rest could have made every channel's small renditions. Admission stepped channels down too, but from readings a second old, and refused 8,005 segments in one run.

## Options

| Option | Outcome |
|---|---|
| Cut by each segment's wait: the top after 400 ms, all but the lowest after 1.5 s | An earlier trial, not repeated, had no gap. But every segment then waits before it is cut, and which channels lose is chance. It is kept only as the last resort of a segment that is already late |
| Cut to a share of the estimated credit, always | A worker's capacity is a guess until it is measured, and ladders would be cut on a fleet that copes |
| **A budget that waiting segments start, and estimates only size** | Chosen |

Ten times a second the scheduler fits the channels to its budget: newcomers first, then each priority, the youngest first, and one rendition from all of a class before a second from any.
The order is fixed, so the same channels lose each time. Gateways share workers and do not talk. Each cuts by a share and grows by a part of what is free, which tends to equal shares.

## What the simulated fleet showed

The tests' workers had a core for every task, so the old scheduler *passed* my first test of a lost fleet: a segment that starts late holds its credit for a fifth of the time.
With a finite CPU it failed, and so did my first trim. Here 220 channels have 10 workers left of 30, and then 4, which fit only the lowest renditions.

| | Longest wait, once settled | Hedges in 28 s | With 4 workers |
|---|---|---|---|
| The trim alone | 1,820 ms | 2,215 | Collapse: workers were ejected in turn, and most segments were gaps |
| No blame and no hedge for mere lag while the fleet is full | 90 ms | 161 | Every segment listed |

A full worker lags. Hedging it takes room, blaming it takes the whole worker, and both make the next one lag.
Lowering the budget by 20% a second in place of 10% took the recovery with 6 workers from 10 s to 6.

## Three times it cut too much

Room comes back only as segments end, two seconds after the decision, and the budget went on falling meanwhile.

| Case | What happened | Now |
|---|---|---|
| A flood of newcomers | The budget fell past them, and 59 of 400 established segments lost a rendition | It stops at the newcomers for 3 s, and they queue behind |
| All gateways paused for 3 s, on a fleet 60% full | 585 segments were cut, for 8 s | Nothing established is cut for 6 s after the gateway's own pause, or while the load is under 85% of the credit |
| Overbooking workers while ladders were cut | Segments no longer waited for room, so the budget crept up, and they waited on the workers: 590 ms | No overbooking once established channels are cut |

For the pause I first compared the load with what the fleet had lately carried whole. That failed on a real network: publishers move during a pause, so two gateways count one channel, and the load seemed half as much again.

## Result

`fleet-lost` has no gap and no refusal, and is whole again within 5 s of the workers' return. About a third of its segments lack top renditions.
The lab's players keep to one rendition, so those that watch a cut one stall until it returns.

## Small fleets

With two gateways on two small workers, a gateway's credit dips by a whole ladder whenever the other starts one. A wait of 150 ms then cut channels that fitted: 18 of 20 segments in a test.
Established channels are now spared while they fit the recent peak of the credit, until a segment has waited a second. The allowance is at most two ladders. Without that bound,
the peak from before a lost fleet would hold the budget up for some 20 s, by my arithmetic.

## Trimmed ladders fooled the workers' meters

After the costs were refitted, `fleet-lost` had gaps again. Four changes were suspected, and runs of single builds on separate machines picked the refit.

| Build | Gaps in each run | Compute near p99 |
|---|---|---|
| Before the refit | 0 | 1.2 s |
| The refit | 1, 1 | 2.7 to 2.8 s |
| With the allowance for a dip | 8, 15 | 2.7 to 3.0 s |
| With the changes to admission too | 15, 2, 118, 7, and 171 on a noisy host | 2.0 to 2.9 s |

The later rows are worse, and these few runs do not say whether that is chance.

The first guess was that dearer lowest renditions no longer fitted. They take only about half of what is left. The slowest segments said otherwise:
they were *whole* ladders, started at once in the middle of the shortage, and finished 4 to 5 s late.

A worker divides its cores by one ratio, of used to stated CPU, over its last 24 attempts. In the lab a ladder uses 0.72 of its stated cost.
A lone 240p uses 0.26, and used 0.47 before the refit, since simulated workers neither start an engine nor decode. So a few seconds of trimmed
ladders raised a worker's capacity 2.7 times, by arithmetic. Gateways saw room and stopped trimming, and workers took far more ladders than they could make.
The scheduler's own tests could not see it, because their workers have a fixed capacity.

| Option | Outcome |
|---|---|
| Undo the refit, or give simulated workers a cost for starting | Not tried. Real video needs the refit, and any machine whose costs have another shape than the estimate would swing in the same way |
| Ignore a small attempt that would raise the capacity | Not tried. Only the dear ones would count, so the capacity would sink to that of the hardest source |
| **A second series, of attempts with three renditions or more, bounds the capacity** | Chosen. Small attempts may lower it freely, and raise it until ladders would fill every core. The bound doubles in each 5 minutes with no ladder |

In the meter's test, ladders would have taken 2.5 times the worker's cores after 25 s of lone renditions, and now take 1.06 times.
With this change alone, `fleet-lost` met all its targets in four runs of four, with clean audits. Compute near p99 was 0.5 to 0.6 s, and players stalled 1 to 47 times, against 770 to 1,500.
The price is that a fleet whose small renditions are cheaper than stated trims more than it must: about 11,800 of 31,500 segments lack a rendition, against 8,000 to 8,800.
Two more runs shared their machine with other work, and the lab called them unsound. They had 7 and 42 gaps, the second also 207 refusals, and both bought renditions twice.

The refit had also eased the scheduler's test of a lost fleet, from 10 and 6 workers left to 15 and 11. It now has 10 and 9.
With 8 it settles in 8 s, where the test allows 6, and with 7 in over 14. With 6 the lowest renditions take 92% of the fleet before checks, and the backlog grows until there are gaps.

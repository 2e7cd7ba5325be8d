# Trimming ladders in the scheduler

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

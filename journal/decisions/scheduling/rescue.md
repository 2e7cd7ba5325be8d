# A rescue is limited by room

## The problem

Hedges were at most 4% of jobs, so that colluders could not be paid twice by lagging on purpose. When a quarter of the fleet kept up and then withheld the end,
the budget was spent in a moment. `operator-withholds` had 328 to 382 gaps and over 600 stalls, on a fleet with room for all of it.

## Options

| Option | Why not |
|---|---|
| No budget while there is room | An earlier trial, not repeated, had no gap. But when everything slows down, everything runs twice |
| Charge the budget only once both copies are paid | That is known a second later. By then a slow fleet has hedged every segment, and the losers are cancelled unpaid, so it is never charged |
| **Charge at the start, and give back two when the hedge replaces an unpaid copy** | Chosen. Useful hedges double the budget each round, as in TCP's slow start, and useless ones still stop at 4%. A late result that is paid after all takes the two back |

Failures also count against the operator. At eight, all of its workers go on trial, so each key no longer costs three segments of its own. Stalls do not count,
since an operator's machines often pause together and should all be back at once.

A worker on trial gets checks, and first copies only when nobody else has room. I considered an extra copy that nothing waits for. It is cancelled when the others
finish, so a withholder never fails it and a slow honest worker never passes.

`operator-withholds` now has no incomplete segment and no stall, with a p99.9 of 969 ms and a work ratio of 1.07, in one run.

## Probation, by the same means

`slideshow` had a work ratio of 1.16 with nothing cancelled: 160 idle newcomers, each of whose first 20 jobs runs twice. Past 1% of jobs, a newcomer now has a handicap
against proven workers. That gave 1.10, and preferring the newcomers nearest their end gave nothing more. The rest was my own bug. The allowance stopped at zero, so one token bought a ladder of four. It is now 1.06.

## Results that cross a listing

On lines too narrow for their output, 24 of 312 honest results went unpaid. They were in the worker's socket when the cancel came, and arrived after the listing, when they could have been copies.

| Option | Why not |
|---|---|
| Pay for the share of the bytes that came before the listing | Sound, but the lowest rendition is often wholly in the queue |
| Allow more than one in 20 | That is a copier's income |
| **Hold the listing until the cancel is answered, for at most 1 s** | Chosen, and only if that worker has too few results on time to cover it, is not on trial and has not frozen. So a healthy fleet never waits |

Nine runs of `narrow` then left none unpaid in seven, and 1.2% and 3.7% in two on a loaded machine.

I first counted the second from the review. A listing that has waited is reviewed again, so it waited again, until its publisher was let go and another gateway
bought the segment: 54 findings of P10 in `checked`. It now counts from the cancel.

## A refund that fed itself

At first any hedge that won was refunded. Then workers began to pause segments in mid-course for urgent ones. A hedge is urgent, so it won, earned two more, and paused others:
the work ratio of an eighth of `kestrel` went from 1.06 to 1.30. With refunds only for an attempt that had kept up until its last chunk it was 1.11, and the rest was the workers' rule.
My simulator had that rule and showed none of this. I did not find out why.

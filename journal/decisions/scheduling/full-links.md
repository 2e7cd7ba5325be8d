# Workers whose uplinks are full

Replaced in part by [lines](lines.md).

## The problem

In `e2e/promises/testdata/narrow.yaml` five workers have 2.5 Mbit/s each, and their outputs need 18. All begin on probation,
so each job runs twice. Once segments were transcoded while they arrived, that test failed one time in four, and 14 to 44 of
its 96 segments were incomplete, against about 3 before. With books of real length, 43 to 50% of honest results went unpaid.

Output queued for seconds in the worker's sockets, with heartbeats and the answers to cancels behind it. Lost packets read as stalls.
A cancel that went unanswered for 4 s aborted the link, and lost the results on it. The worker then looked empty, and was given the whole backlog.

## What was tried at the gateway

| Change | Outcome |
|---|---|
| A longer silence is allowed after a false stall | Kept |
| Every task that lag causes comes out of the budget for hedges | Kept |
| No new work for a worker that lags on two channels, or owes an answer | Kept |
| No stalls or hedges while a third of the fleet is in that state | Removed. Two colluders in a fleet of eight could turn hedging off |
| A worker is put on trial after an aborted link | Worse |

The first four together took the sends of a source from 5.9 to 3.6, over 8 runs each. Whole segments did not rise.
The gateway learns of a full link late, and through that link.

## Back-pressure at the worker

The worker holds output until the socket wants it, and sends the oldest attempt first, from its lowest rendition up.
A link on which output has waited 300 ms gives no more credit. Its window is then what it still holds when the wait ends.
Each link has its own, since a shared one would let a gateway that is cut off take the worker from all others.

These runs shared a busy machine, and vary widely. Each row builds on the one above. The books last 4 s.

| | Runs | Incomplete of 96 | Gaps | Sends of a source | Most `bought_after_loss` |
|---|---|---|---|---|---|
| Before | 4 | 15 to 22 | 4 to 11 | 3.6 to 4.0 | 0.10 |
| Outbox and window, declining while backed up | 9 | 15 to 53 | 0 to 10 | 2.5 to 3.6 | 0.02 |
| A full socket counts as waiting. Checks that go to a referee share one attempt. No blame in congestion | 4 | 3 to 30 | 0 to 3 | 2.3 to 2.7 | 0.03 |
| Pieces of 8 KiB, not 16, and only when `poll` finds room | 4 | 7 to 30 | 0 to 1 | 2.4 to 2.5 | 0.01 |
| No declines, only no credit | 10 | 4 to 63 | 0 to 3 | 2.0 to 2.4 | 0.01 |

`TCP_NOTSENT_LOWAT` does not by itself keep the queue short, since a write may still fill the last packet to 64 KiB. So the worker asks `poll` first.
A decline waits behind the same output as the news of no credit. It cost another send and a failure, for a quarter of all tasks.
Without the gateway's own rule for a worker that lags on two channels, 27 to 54 were incomplete in 6 runs, against 17 to 38 with it.

Books of 4 s hid unpaid work, because voids missed the draw. The scenario now has books of 30 s, as have these runs.

| | Runs | Incomplete | Gaps | Ejections a run | Most `result_late` (bound 0.2) |
|---|---|---|---|---|---|
| As above | 4 | 13 to 48 | 0 to 3 | 9 | 0.13 |
| No fleet-wide test for congestion | 5 | 22 to 34 | 0 to 7 | 48 | 0.10 |
| (and no longer silence after a false stall; dropped) | 5 | 12 to 25 | 1 to 17 | 61 | 0.27 |
| Lagging behind only a referee is no failure | 7 | 0 to 12 | 0 | 5 | 0.28 |
| A referee's output waits up to 1 s more for a lossy link | 8 | 7 to 53 | 0 | 6 | 0.09 |
| TCP's back-off is limited | 16 | 2 to 44, mean 19 | 0 | not counted | 0.12 |

All of the last 16 passed. A source was sent 2.2 to 2.6 times, of which probation makes 2.

## Whole segments were the wrong measure

The links carry two thirds of the output, and the top rendition is 54% of it. So in a steady state about 60% of segments must lose theirs.
Runs that do better owe it to their short length, and to the referee, whose link is not limited. When its output is listed first, the worker is cancelled,
stays on probation, and is checked by the referee again. The best row for whole segments is therefore among the worst for workers' pay.
We chose pay. Holding a result back until the link was empty might also have lowered `result_late`, but would have paid nobody more, so it was not tried.
What is incomplete now mostly lacks only its top rendition.

## One connection starves another

A worker's three connections share its link. With BBR, about an eighth of all packets were dropped, and the connection that lost could stay in back-off
until its cancel timed out. Two saved runs had three aborted links each, and in each the audit found one earned result void.
Linear timeouts for thin streams, with or without a cap of 1 s, left about one abort in a run.
CUBIC halved the drops and had no abort in 5 runs, with 24 to 59 incomplete. The algorithm is the operator's choice, so the worker does not set it.

## A wrong guess

The window first grew by a quarter of each delivered task. But a short outage also backs a link up, on every worker of that gateway at once,
and it would have taken 20 s to regain ten ladders. It now grows fourfold with each segment whose output did not wait.

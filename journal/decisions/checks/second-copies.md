# Should a gateway commit each second copy before it starts it?

## The problem

Bytes can fail a check at a gateway that then reaches nobody, and two colluders can list them at the next, while no referee has room. The brief forbids that. [The strict rule](../../bugs/checks/failed-bytes-of-a-cut-off-gateway.md), which has a referee make all of a resent segment, lost honest video.
A check can fail only where a job has two copies. So [a narrower rule was proposed](what-checks-cannot-promise.md), with an estimate and no build.

## What was built

[The patch](second-copies.patch) has the design and the scenarios. It needs `make generate`.

- The scheduler starts no check, hedge, retry or referee's run of a job until the playlist group has committed that this gateway has a second copy of that rendition. It is told to start none if the position is decided.
- The group refuses another gateway's listing of such a rendition, unless a referee made it. That gateway then has referees make just those, or lists the segment without them.

To hold back the copy's start is simpler than to hold back its trailer, and covers parts too.

## What it costs

On the simulated clock, with real nodes: 16 channels and 208 segments, with each of three gateways cut off for 5 s in turn, and no cheat. One run each.

| Segments that were incomplete, and the gaps among them | As it is | With the patch |
|---|---|---|
| Whole segments at 5%, with an idle referee | 0 | 0 |
| The same, with the referee down | 0 | 6, of which 2 gaps |
| Parts at 100%, with an idle referee | 0 | 0 |
| The same, with the referee down | 0 | **22, of which 21 gaps** |

In the last row the one player stalled for 14.1 s, against 1.5 s. The median wait moved by under 1 ms in each row, on a ledger that commits in about 4 ms. Each hedge waits for one commit more, and these runs had no slow workers to show that.

The estimate was that 6% of jobs have a second copy. But [a low-latency channel now checks every job](low-latency-checks-every-job.md), so for it this is the strict rule again. That rule also lost video with the referee up, once the referee had only its share of slots.

## The choice

It is not in the product, and the bug stays a known issue. With a referee that has room, the patch adds nothing that the gateway does not do already. Without one, it turns each takeover of a low-latency channel into a gap, with no cheat anywhere, and the manual promises that a gateway's death loses no video. And the colluders whom it stops can list wrong bytes of any other job that they both hold.

That is a judgement, and not a proof. To finish the patch takes:

- a guard by version. An older group would take the note for a failed check;
- the copies in a slot's snapshot, and their removal when a position is released;
- the same rule for parts that the second gateway shows before the listing;
- a test with colluders. These runs measured only its cost;
- the tests of takeovers with no referee, which expect no gap and were not run with it.

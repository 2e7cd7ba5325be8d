# A burst of reruns runs in order

Code: `internal/worker/turns`.

## The problem

In `gateway-frozen` a gateway with 600 channels freezes. The p99.9 was about 2 s, against a target of 1.2, and players stall at about 1.85 s.

I expected the two other gateways to be short of CPU. But 113 of the 150 segments over 1.2 s had waited for the one referee.
About 110 segments end between 30 ms before the freeze and 400 ms after it, too soon for their senders to notice. The frozen gateway may have their ends, so [each is made by two workers and a referee with room](../../bugs/checks/failed-bytes-of-a-cut-off-gateway.md).
That is 1.4 s of work for all of the referee's 64 cores. They shared the cores evenly, so all ended together, and the oldest waited longest.

## The design

A rerun is paused while earlier ones want a quarter more than the worker's cores, and at least eight. It waits for up to 2 s, which is all the work that a worker's credit lets in.
A worker with few cores often has two or three whole segments, and a pause there would look like a lag. So the least size of a burst leaves those alone.

| Segments over 1.2 s; stalls | Seed 41 | Seed 42 |
|---|---|---|
| Shared evenly | 150; 62 | 216; 36 |
| In order, for up to 1 s | 78; 2 | 72; 2 |

These are single runs on 8 cores, cut to 16 to 24 s, with under 0.3% stolen. The whole scenario allows 42 such segments.
With a limit of 1 s the end of the queue shared the cores again, and had the slowest segments.

**The one run at full length, with the limit of 2 s, was bad for another reason.** With seed 71, 30 of 42,000 segments were refused, the p99.9 was 3,060 ms, and there were 75 stalls. Nothing was refused in the five shorter runs, which had earlier builds.
I did not keep its record, so the refusals are not traced, and the gain of 2 s over 1 s is not measured.

In the scheduler's model of an operator's freeze, eight seeds, nothing changed: 63 segments over 1 s before, and 62 after.

## What stands in the way

A sender notices after 320 ms, and the referee needs 1.4 s for the burst. In any order, over half of the 110 then wait over 1.2 s. The target needs one of these:

| Option | Why not |
|---|---|
| Give the referee only what it can run at full speed | Four fifths of those segments would lose their check against colluders |
| List on two workers' word, and ask the referee afterwards | The same: wrong video could be shown first |
| A second referee | It would do, but changes the scenario |
| Another sign of life just before each segment's end | It shortens the 430 ms only if the next gateway takes the position before the trailer, which took 100 to 400 ms here |
| Fewer repairs of copies at once, 16 and not 256, since those begin just then | Built: 73 over 1.2 s, against 72 |

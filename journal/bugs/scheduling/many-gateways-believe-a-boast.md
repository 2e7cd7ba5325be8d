# Thirty gateways went on believing one worker's boast

**Found by** the simulation of [delivered capacity](../../decisions/scheduling/delivered-capacity.md), and left open with a marked test.

**How it showed.** Thirty gateways share twelve workers, of which one states four times its capacity, and four are lost. Up to 41 segments became gaps.

**Cause.** A gateway measures a worker only while three of its own attempts there are behind. Each of thirty has one or two.

**Fix.** An earlier draft let two attempts suffice for any worker, and gave honest ones ceilings. Now one or two suffice only for a worker that holds over 1.7 times the usual capacity, from all gateways, and only when all are 600 ms behind. It then counts for half of what it holds.

Each cell has the gaps with 123 to 127 channels, and then the mean of trimmed segments. The large honest worker has three times the usual size, and 20 more channels.

| | A boaster | A large honest worker |
|---|---|---|
| Before | 15, 39, 18, 20, 41; 468 | 2, 2, 0, 12, 0; 493 |
| Capped at the usual capacity, after 300 ms | None; 519 | None; 555 |
| At half of what it holds, after 300 ms | None; 519 | None; 524 |
| **The same after 600 ms** | None; 522 | None; 498 |

**Left.** A fleet of equal, honest workers is untouched, and still makes 0 to 15 gaps in that story with 30 gateways. A ceiling also makes the plan trim sooner, which is probably why a boaster's fleet now does better.

**Test.** `TestAnOverstatingWorkerThatManyGatewaysShareCostsNoSegment`, unmarked.

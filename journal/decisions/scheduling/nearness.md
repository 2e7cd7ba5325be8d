# First attempts stay near

## The problem

In `regions`, two thirds of first attempts went to a worker in another region. Each added 35 to 70 ms to the last chunk's way there, as much to the way back, and 1.2 bytes between regions for each byte ingested.

## The options

| Option | Why not |
|---|---|
| A fixed threshold of 50 ms | A gateway whose workers are all homes 55 ms away prefers none, or the one at 49 |
| A threshold above the nearest worker | One operator next door would get every first attempt until it was full. `TestOneOperatorGainsNothingByMovingNextDoor` fails with it |
| A score that grows with each millisecond | The same, and homes of one town would be ranked by their last mile |
| Regions that workers name | They would name whichever pays |
| **40 ms above the second nearest operator** | Built |

A far worker's score has 0.75 added, for first attempts only. Checks and hedges take no notice, so a worker wins no checks by being near, and the ledger still draws its gateways.
The first build judged by the last ping, and on a busy machine one slow answer sent work abroad. A distance now grows by 10 ms a second at most.

Gateways use the round trips of their store links, and an ingest process those of its check-ins, so neither sends anything new.

## Figures

`regions` with one playlist group for all, in turn, on eight cores that other work overloaded more with each run. This is the first build, which judged by the last ping.
*Far bytes* are those to and from workers in other regions, for each byte ingested. They include checks, which I put at 0.17.

| Seed | Build | Median wait in east, west and Asia, ms | Far bytes |
|---|---|---|---|
| 11 | Before | 231, 264, 380 | 1.25 |
| 11 | After | 140, 212, 269 | 0.27 |
| 12 | Before | 214, 296, 388 | 0.92 |
| 12 | After | 146, 221, 263 | 0.41 |
| 13 | Before | 219, 297, 350 | 1.47 |
| 13 | After | 216, 308, 416 | 0.70 |

`cheats-nearest` ran once with each build on the same cores, cut to 300 channels, 120 honest workers and 400 s. Both audits were clean.

| | Caught, of 60 | Honest convicted | Bad outputs published | For each trusted cheat; the limit is 35 | Signers' net gain | Withholders' share of pay |
|---|---|---|---|---|---|---|
| Before | 43 | 0 | 290 | 16 | −720,000 | 4.8% |
| After | 47 | 0 | 434 | 29 | −719,900 | 4.1% |

Cheats that are near get more jobs, so they do their harm sooner, and are caught sooner. The withholders' share misses the scenario's 1% in both, in a fleet that is a third the size.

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
The first build judged by the last ping, so one slow answer could send work abroad. A distance now grows by 10 ms a second at most.
The second let it grow from 0, so a far worker passed for near in its first seconds. It now begins at the first answer.

Gateways use the round trips of their store links, and an ingest process those of its check-ins, so neither sends anything new.

## Figures

`27dd5b93` and `48629a50` in turn, with seeds 31 to 33, each scenario on eight cores of its own. The builds differ by more than nearness. The host stole 0.1 to 5.7% of the time, and no audit found a breach.
*Far bytes* are those to and from workers in other regions, for each byte ingested. They include checks, which I estimate at 0.17, and did not count apart.

| | Median wait, ms: east | West | Asia | Far bytes |
|---|---|---|---|---|
| `regions`, before | 173, 174, 189 | 261, 245, 246 | 290, 278, 383 | 1.04, 1.05, 1.31 |
| `regions`, after | 110, 113, 111 | 181, 209, 199 | 256, 253, 251 | 0.25, 0.48, 0.20 |
| `regions-cells`, with a cell in each | 40, 40, 61 | 40, 43, 40 | 66, 39, 38 | 0.004 |
| The target | 130 | 130 | 220 | 0.1, without checks |

So nearness alone meets the target only beside the leaders, and cells meet it everywhere. I did not find why seed 32 sent twice as much abroad.

`zone-lost` had no gap in any of those six runs. `region-lost` had none before, and **one gap in the third run after**, in a channel of the lost region. Its record was not kept, and it is not traced.

Earlier, the first build ran `regions` in turn with its parent alone, on eight cores that other work overloaded more with each run:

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

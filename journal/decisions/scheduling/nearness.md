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

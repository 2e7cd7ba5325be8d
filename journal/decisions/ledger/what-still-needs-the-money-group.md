# What still needs the money group, and why

[The design of cells](cells.md#left-as-it-is) left four things. One is [mended](../../bugs/ledger/one-channels-change-stops-a-cut-off-gateway.md). I looked at the rest again, after gateways had learnt to [get channels from their cell](../gateways/channels-that-do-not-fit.md). I built none of them. Each costs time, and gives no wrong answer.

| Limit | What a cure needs | Why not |
|---|---|---|
| No gateway can start | Accounts' signing secrets, the workers' records and a certificate for its run key. A mirror has none of those, and only the network's key can make the first and the last | That key would be on every cell's nodes. A copy on the gateway's disk would put the secrets there, and reusing a run key is what lets a ticket be issued twice |
| No worker or ingest process can start | A worker's standing and its gateways, and an ingest process's certificate | The same key, and a second list of workers in each cell that bans must reach |
| The survivor of two gateways lists nothing | Listing with one copy | That breaks P9, which asks for three gateways to go on while one is down |
| An account cannot be suspended | An order that covers channels which the cell has yet to hear of, in every cell, and its place among the money group's own count of ends | Suspending its live channels has the same effect for the outage's 330 s, and an idle one can be suspended when it starts |

A gateway that reaches the money group, while staff and the cell do not, can serve a suspended channel's recordings until it next reads the cell. [The limits](../../../docs/reference/limits.md#without-the-money-group) say so. To close that, every lease would need both groups, and the loss of either would stop every channel.

## A list by viewers

One walk of 6,000 live channels by viewers once found 1,208, as its load was ending. An outside test then made 17 walks while counts held still, and each was exact. So that was channels going off air, and no fault of paging.
A channel whose count crosses the cursor between two pages can still be missed or repeated, as the manual says. An exact walk needs the counts of its first page to be kept, at one node, for as long as any client takes. A list by name is exact.

# A lost cell is emptied, and a living one outlives a restore

Code: `internal/admin/lostcell`, `money/lostcells.go`, `playlist/handover.go`, `playlist/rescue.go` and `playlist/stalecontrols.go`.

## The problem

A cell on nodes of its own holds things that nothing else has: its channels' positions and usage, and, while the money group is away, books, tickets, bans and staff's orders.
It can be lost without the money group, and the money group without it. Either way one side goes back in time while the other does not.

## Emptying

| Step | Does | Why it comes here |
|---|---|---|
| Read the archives | Replays them on staff's machine | A wrong folder must show before the fence, which cannot be undone |
| Fence | The money group refuses the cell for good, and tells each of its gateways to start afresh in the heir. A node of it that comes back hears the same, and passes it on | |
| Import | Verdicts, orders and the standby queue, by the calls that the cell's leader would have made | Each counts once, however often it comes. A gateway that leaves can then close its standby books at the money group |
| Wait | Until each gateway has started elsewhere, is declared dead, or can hold no lease | Gateways are the only writers, and the only readers for viewers |
| Read and import again | Open disputes now go to the heir | Nodes that still live may have taken more |
| Empty | Frees the standby money, and moves the workers | Only now are its books in escrow, and its bans known |
| Rescue | The heir adopts each channel from the archive's handover, and [leaps](positions-after-a-restore.md) | |

## The choices

| Choice | Other option | Why |
|---|---|---|
| Never restore a cell | Restore it from its archive, under its old number | Its old nodes may live. Every message between a cell and the money group would need an epoch, and the first simulation had already shown a late one swallowing entry numbers. A number that is never used again is that epoch |
| A new run of the gateway is its word that it has left | A tally of the versions that gateways have read | The run is in the log, so it outlasts an election. Gateways already start afresh at a restore |
| The command times the 340 s | The money group counts rounds | A restore draws hundreds of rounds at once, and a wall clock may be wrong |
| An absent gateway must be declared dead too | Trust its absence | A gateway that is cut off with its cell looks just the same |
| The command reads the archive | Upload it to a ledger node | The archive is opened with the network's key, and may be gigabytes |
| Workers follow the channels to the heir | Draw them among all cells | The heir's load doubles at once |

## A restore of the money group

| Option | Outcome |
|---|---|
| Restore every cell with it | Rejected. It stops healthy cells, takes their playlists back an hour, and needs all of their archives at hand |
| Cells go on, and the money group rereads counts and placements from them | Rejected. Two cells can both claim a channel, and the restore could not finish while one cell is silent |
| **Cells go on, leap, and take the restored catalog as the truth** | Chosen. Once every group has leapt by the date, any cell can have any channel |

A playlist group takes a channel's control only if its count of ends or its version is higher. After a restore that lacks entries, the cell's are ahead: the next `channel end` would be swallowed, and a turn to private ignored.
So the leap marks each control as stale. The channel starts nothing until the cell has replaced that from its new copy of the catalog. A channel that is rescued from an archive gets the same.
Zeroing the controls at the leap would have been shorter, but leaves a private channel public until the next control comes.

A cell that has not heard of the restore may hold a channel by a move that the restore has lost. So for 330 s, a takedown of any channel waits for every such cell.

## What the tests found

| Test | Bug | Cure |
|---|---|---|
| The simulated lab, `cell-lost`, by chance | The cell died while a gateway's voids were on their way to it. The gateway dropped them as it left for the heir, and five replaced tickets stood | The import came only after the gateways had left. It now also comes first, and a gateway closes its books before it leaves |
| [The simulation](simulating-cells.md), 2 of 600 seeds | The money leader's clock jumped ahead after a restore. That ended the 330 s, and told workers the seeds of a cut-off cell's books | The time since a restore is counted in rounds |
| The same, 3 of 600 | A wrong clock had dated a restore in the future. A lost cell's channels then leapt from that date, as if no time had passed, and reused positions | The same count is added to that date |
| A run by hand, with a webhook | No broadcast of the lost cell got `broadcast.ended`, and the history showed each as on air. The ends had been made, in the outbox of the replayed archive | They go with the handover. The money group ends them in the history |
| A run by hand | A restore lost a channel, and another account took its name. The cell billed it the old usage | At first a reset that found no such channel dropped the usage, which was not enough. [Usage and events now name their channel](../../bugs/restores/events-and-usage-of-a-namesake.md) |

## Measured

All runs shared their machine with much other work. At most 0.3% of its time was stolen.

| Scenario | Seed | Cores | Outcome | Audit |
|---|---|---|---|---|
| `money-outage-own-cell` | 21, 23 | 3 | Every target met. p99 as it ends: 120 and 90 ms. A suspension: 3.7 s | Clean |
| `cell-cut-off-own-cells`, with 10 channels in the second cell | 22 | 3 | Every target met. p99 as it ends: 253 ms. A suspension: 3.8 s | Clean |
| Those two at full load, at once | 11, 12 | The same 3, with under 3% idle | 59% and 38% of segments incomplete | P2 broken in both, and P9 in the first |
| `cell-lost`, without the wait for its draws | 32, 33 | 32 | The others' p99.9, in calm and meanwhile: 85 and 120 ms; 82 and 85 ms. So one run missed a tenth. Emptying 100 channels took 0.4 s, and none had a gap from 15 s later | Clean |
| `cell-lost`, at a fifth of its load | 31 | 3, with 2% idle | p99.9 was 486 ms in calm and 416 ms meanwhile, and one player stalled | Clean |

Emptying 6,001 idle channels took 12.4 s, on five cores that were full.

# Several cells

## The problem

[One cell](cells.md) outlasts a money group that is silent, but both run in the same three processes. A crash in the money code, or the loss of those machines, still stops every channel.
And one set of playlist leaders is far from all regions but one.

## The design

A cell on nodes of its own is a Raft cluster with the same groups as the ledger. Its group 0 is a mirror of the catalog: a `money.Machine` that is only ever given pages of channels, gateways, engines and revoked keys.
The mirror fires the same hooks as the money group, so ends, access, recording orders and the recorders' feed needed no second implementation. Cell 0 stays where it was, so a network that wants one cell runs as before.
Each gateway, referee, recorder, worker and channel is in one cell.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How a cell learns the catalog | It long-polls the money group, and commits each page | Turning some thirty reads into calls: they would fail in the very outage that a cell is for |
| The cell's key | One that is derived from the network's, for standby books and the archive. Its nodes have a role and a list of methods of their own | The network's key, which would let any cell's disk sign certificates |
| A request for another cell's channel | The gateway passes it on over its link port | Playlist links from every gateway to every cell: each cell's takedowns would wait for all gateways. A redirect: behind one load balancer or cache, a gateway has no address of its own for clients |
| A worker's cell | One at a time, drawn among those that staff name for its operator | Several at once: its bond could be freed while another cell has a dispute open. The worker's choice: colluders would gather |
| A move | Off air only: `Release` in the old group, `Adopt` in the new, then the catalog. Both name the move's epoch | On air: every pending position, deadline and copy would have to cross between two clocks |
| Standby money | Each cell has its channels' share of half the deposit | One pool, which two cells that are cut off could both spend |

A mirror has a random history number, which the money group notes. A cell that is created again under an old number has another, and is refused: it would use positions twice.

## What was seen

`tombola dev --cells 2` ran with ffmpeg on eight shared cores. Each cell had one recorded channel of four renditions, one of them 720p by RTMP.
A script read one rendition of each channel ten times a second, at a gateway of each cell, and fetched every new segment. Nodes were killed with SIGKILL.

| | Cell 1's channel | Cell 2's channel |
|---|---|---|
| All three ledger nodes dead for 120 s | 60 segments, no gap, at most 2.41 s apart | 60 segments, no gap, at most 2.19 s apart |
| The 30 s after their restart | 15, no gap | 15, no gap |
| Cell 1's three nodes dead for 40 s | None. Then 18 gaps, whose sources were kept | 20 segments, no gap, at most 2.11 s apart |

Each channel had one recording. The account had paid 90,048, the operators had won as much, and deposit, escrow and payments added up to what was funded.
An earlier run read each channel only in its own cell, and had the same counts.

`half-kestrel` ran in turn as it is, and with its channels in one cell on five more nodes, on an idle machine of 32 cores. No segment was incomplete, and every audit was clean.

| | Wait p50, ms | p99 | p99.9 | Cores of ledger and cell nodes | With the gateways' |
|---|---|---|---|---|---|
| Cell 0 | 39.6; 37.9; 37.2 | 199; 86; 78 | 330; 149; 158 | 2.44; 2.45; 2.39 | 9.87; 9.50; 9.28 |
| On its own nodes | 37.9; 37.7; 37.2 | 84; 80; 85 | 166; 163; 207 | 3.01; 2.96; 2.78 | 10.09; 9.89; 9.44 |

The host held back the most CPU in cell 0's first run. Leaving that out, p99.9 is somewhat worse with the cell, on few runs. The nodes take a fifth more CPU, which is 3% of theirs and the gateways' together.

`regions-cells` ran once, on eight overloaded cores. The median waits in east, west and Asia were 75, 64 and 53 ms, with no gap and a clean audit. [With one cell for all](../scheduling/nearness.md#figures) they are 140 to 270 ms at best.

## What went wrong first

- **A recorder ended other cells' live recordings.** All cells share one store, and each recorder sweeps it for recordings that were left open. It chose the owner among its own cell's recorders, and compared the other cell's clock with its own.
  No test ran a recording for over 30 s with recorders in two cells. The feed now gives a recorder no part in another cell's channel.
- **A recording's head has its group's clock.** After a move, the new cell's recorder went on with the old recording. A recorded channel now moves only once its recording has ended. One that a lost cell left open is ended by position, with one gap.
- **A verdict can come after a move.** The old cell took the withdrawal, and its recorders no longer had the channel. Withdrawals are now part of the handover, and the old cell refers later ones to the new.
- **The proxy crashed a gateway** when an upload was refused before its body had been read. It needed full duplex.
- **A publisher behind the proxy could stay off air for good.** The proxy took every 503 for an unfit gateway, and went on to the next. But a gateway refuses a segment that is dated by another's clock, so each retry met a new clock.
  Three publishers had 34 gaps in one rolling restart of their cell's gateways, and one was still off air when the run ended. That refusal now moves nobody, and they have none in two.
- **A gateway that stopped cut the uploads that were passed to it.** Nine ffmpeg uploaders had 16 gaps in one rolling restart. Following the heir in `Location` cannot help, since ffmpeg begins each file before the last is answered.
  A mark on every answer of a stopping gateway left 3. Waiting also until no passed upload is open left none in two rolling restarts.
- **An ingest process sent an encoder's reports to the old cell** if the channel moved as the encoder connected, in 9 of 20 tries. Its end was then never confirmed. The channel's first route had every cell's gateways, and followed the move unnoticed.
- **A takedown blamed the ledger for a dead cell.** The API first read the channel, which waited 10 s for a cell that had only just died. The 13 s for its confirmation then outlasted the call's 15 s.
  That wait now ends before the caller's deadline.
- We expected to make the mirror a type of its own. It would have repeated the catalog's reads and hooks, so it is the same type, and the list of methods keeps calls about money away from it.

The first prototype had one cell, fixed at the network's founding, with the network's key. It took 290 lines, and showed that the mirror was enough. It planned to restore both clusters together; a cell now outlives a restore instead.

## Left open

- No gateway or worker can start while the money group is away, since only that keeps their records.
- A channel that is always on air cannot move. End it first.
- The proxy keeps no copy of an upload, as a cell's own gateways do, so it cannot send one again. A client that read its answers got 503 in 2 of 16 races with a move, and on 3 of 6 channels when one of three gateways froze.
  Each retry was listed, and so was every file that got 200. ffmpeg does not retry.
  I weighed a copy in the proxy, and did not build it. The proxy does not authorise, so a stranger could fill a channel's memory with copies. A second try would be dated anew, and so start the file's 6 s again.
  And to follow a move, the proxy would have to copy every upload of its own cell too. The cure belongs in package `upload`, whose `forward` already has the copy, its budget and its age, but reaches only its own cell.
- `channel show` names ingest processes without regard to the channel's cell.
- Every cell's recorders sweep the whole store for expired recordings.

# A second without a majority

## The problem

About 1 s without a majority became waits of 3 s or more. The target is none over 2.5 s.
I expected the cause in the gateways, which refuse segments for lack of the money group meanwhile. It was mostly TCP.

Pausing two ledger nodes for 1 s, in three sites, gave a p99.9 of 2,070 ms. Cutting their links for as long gave 2,870. TCP doubles its wait with each try, so after a cut of 1 s the next comes at about 1.9 s. Raft dialled again only after 2 s.

## Options

Each figure is the p99.9 in ms of one run, of 1,700 or 2,500 segments on three cores. Seeds 2 and 3 are apart by a semicolon. At most 1.3% was stolen. Not all pairs ran in turn.

| | `short-outages`, one site | Three sites, 70 ms apart | `short-outages-of-sites` |
|---|---|---|---|
| Before | 2,320; 2,300 | 2,870 | 3,450 |
| **Raft dials a second link after 500 ms of silence** | 1,490\*; 1,790 | 2,920 and 2,830; 2,310 | |
| That, and gateways dial the ledger again after 700 ms | | | 3,040 |
| That first change, and [an elected leader keeps its groups for 3 s](short-outages-keep-lead.patch) | | 2,390; 2,900 | |
| Gateways bear the money group's silence for 2.4 s, and not 1 s | | | 3,750 |

\* This build also had the change in the next row, which that scenario does not reach.

Only the second link was kept. The old one stays if it speaks first, so a peer that was only paused loses nothing.
Refusals for the money group cost nothing, since no gateway can get a lease then either. Keeping the lead did not show above the noise, and three scripts of the simulation expect the first member to lead sooner.

A cut also made admission take the copies that it had held up for a full link. In one run, with 9% stolen, that trimmed 19 segments, and in two it refused channels. [That is cured](../gateways/full-link.md).

## What remains

**With three sites the target is missed in two runs of three, and with whole sites cut off in all.** At 70 ms, a new link and an election take about 0.65 s after the cut.
A segment that ended as the cut began then needs its lease confirmed, its last chunk, its copy and its commit, one after another: 0.6 s more.
When gateways are cut too, their links to workers, peers and the ledger each wait out the same back-off, and workers that seemed stalled start again from the first frame.

## A new broadcast, and gateways that it cannot reach

A publisher waited 800 ms for a gateway that never accepted its connection, and twice that for the next: 2.4 s for a lost zone with two of them. An ingest process took 1.6 s.
A machine accepts a connection in one round trip, however busy it is. So any request but a segment now also goes to the next gateway after 300 ms without one. Both cases take 600 ms, in `TestANewBroadcastSoonLeavesGatewaysThatItCannotReach`.
A segment keeps its patience, since its own bytes may fill the sender's uplink. A gateway that is paused still costs 800 ms, because its kernel accepts.

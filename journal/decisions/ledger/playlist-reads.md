# Playlists: current reads, and how much to batch

Replaced in part by [playlist-homes](playlist-homes.md).

## The problem

No read, at any gateway, may show less than an earlier one (P1). The reference load makes 6,000 commands a second,
and more reads than that. A segment's wait includes two commits, and the target for the median leaves 32 ms for
everything but the transcoding.

## The design

A gateway keeps a copy of each playlist that was read there in the last 10 s, and the leader pushes changes as it
applies them. The link keeps order. So the answer to *any* request sent after a read began, be it a barrier or an
open, shows that the copy is new enough for that read.

A read that could be answered now asks for a barrier. A blocked read does not: other traffic nearly always proves it
before its segment comes, and after 250 ms it gets a barrier anyway. The push then answers it with no round trip.

A barrier [rides on the group's next entry](ledger-packets.md#packets), if there is one. Leases would save the barriers, but they rest on clocks, and were not built.

## Measurements

From a forerunner of [`BenchmarkLedger`](ledger-memory.md), with one thing changed
for each row. One process holds 5 nodes, 4 groups and 10 gateways' clients, and makes 6,000 commands, 9,000 blocking
reads and 3,000 plain reads a second. Cores are for all of that. Each cell is the median of three interleaved runs.
The AMD EPYC was busy with other work, and one row's cores vary by up to 0.9 between runs, so trust the counts first.

| Entries | Barriers | Entries/s | Barriers/s | Cores | Open, p50 ms | Plain read, p50 ms |
|---|---|---|---|---|---|---|
| One per command | 4 ms apart | 6,001 | 2,651 | 2.8 | 4.6 | 4.0 |
| **4 ms apart** | **4 ms apart** | 894 | 2,747 | 2.4 | 6.0 | 3.2 |
| 10 ms apart | 4 ms apart | 377 | 2,761 | 1.8 | 10.2 | 2.9 |
| 4 ms apart | One in flight, no spacing | 883 | 2,677 | 2.5 | 7.2 | 3.8 |
| 4 ms apart | 20 ms apart | 885 | 1,473 | 2.3 | 6.1 | 7.4 |
| 4 ms apart | 4 ms, for blocked reads too | 875 | 6,416 | 2.4 | 7.2 | 5.2 |

Entries 10 ms apart are cheapest, but two commits would then take 20 of the 32 ms. At 4 ms they take 12, and the
number of entries stops growing with the load.

## Wrong guesses

- Batching commands was expected to save more. The replication layer already shares a sync among the proposals
  of 2 ms, and a profile put a third of all CPU in system calls against 8% in applying entries and pushing changes.
- Spacing barriers by 4 ms changes nothing at this load, since one in flight per group already limits them. It stays as
  a cap for a gateway with many polling viewers.
- Leaving blocked reads to other traffic more than halves the barriers, but the saving in CPU is within the noise.

## Not settled

The p99 of an open was 48 to 240 ms in every row, apart from one run that the machine starved. A single round with
`GOGC=off` gave 26 to 56 ms, so much of it comes from collecting fifteen nodes' heaps in one process. This benchmark
says nothing reliable about the tail; the lab's scenarios, with a process per node, do.

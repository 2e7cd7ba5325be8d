# Every late gap in six runs under faults, traced

The outside checker ran real processes on three cores, and killed, paused and cut off nodes from a seed. It is told of no fault.
A gap is late if an answered read lacks it 6.5 s after its source was first sent, and a listing if one lacks that after 6 s.

Each cell has late gaps of all gaps, late listings, and sources that got neither. Other tests shared the cores, and the checker stalled for up to 0.8 s.

| Faults and seed | `f416694f` | Halfway | After |
|---|---|---|---|
| Every kind of node, 6811 | 0 of 11, 0, 2 | 0 of 10, 0, 2 | 0 of 14, 0, 0 |
| Gateways, 6812 | 2 of 12, 0, 0 | 1 of 10, 0, 0 | 0 of 11, 0, 0 |
| Outages with a gateway's fault, 6813 | 20 of 302, 6, 5 | 3 of 313, 1, 0 | 4 of 292, 1, 1 |
| Every kind of node, 6814 | 0 of 4, 0, 2 | 0 of 4, 0, 0 | 0 of 9, 0, 0 |
| Gateways, recorders and the ledger, 6815 | 1 of 21, 0, 1 | 1 of 11, 0, 0 | 1 of 12, 0, 1 |
| Outages with a gateway's fault, 6816 | 91 of 269, 6, 2 | 3 of 257, 0, 0 | 4 of 255, 0, 0 |
| **All** | **114 of 619, 12, 12** | 8 of 605, 1, 2 | **9 of 593, 1, 2** |

The run of 6816 first had 33 late gaps of 247. We [mended the cause](../../bugs/ledger/new-gateway-reads-ahead-of-notes.md) of 29, and ran only that seed again.
That of 6811 was run three times, since [its fix](../../bugs/ingest/dropped-first-segments-get-no-gap.md) took three forms: the first left 2 sources with neither, and the second 4 late gaps. An earlier run of 6812 had 2, in a paused gateway.

## The twelve that are left

| Cause | Late gaps | Late listings | Neither |
|---|---|---|---|
| The try went into a cut or to a dead gateway, so no node had it | 7 | 1 | 2 |
| Its only gateway was killed while it could not reach the ledger | 1 | | |
| Its only gateway was cut from the ledger and all others. The gap still lacked 0.9 s after the cut ended, while that gateway reconnected | 1 | | |

## Worse runs

| Faults | Late gaps, late listings, neither | Cause |
|---|---|---|
| Each gateway paused for 7 to 25 s | 47 of 61, 3, 0 at first, and 44 of 53, 3, 0 after | [Only the paused gateway had them](../../bugs/ingest/segments-that-nobody-can-report.md). At first its uploads took 2.5 s to be read, behind viewers who had hung up. Now the last gap lacks 0.7 s after the waking |
| Gateways paused for up to 12 s | 6 of 15, 0, 0 | The same |
| A gateway beside 150 busy loops for 38 s | 41 of 57, 0, 0 | It could finish no call to the ledger |
| One gateway at a time beside 8 to 60 busy loops | 0 of 16, 0, 0 | |
| A gateway's link squeezed to 500 or 1,500 kbit/s | 16 of 30, 2, 2 | Its senders' tries timed out, and it had lost the ledger. The record cannot date the arrival of the two listings |
| Outages, 6801 | 0 of 205, 2, 2 | One was [a stream after a stall](../../bugs/ingest/stream-stays-behind-after-a-stall.md). The others went into a cut |

All but the first row were run once, before these fixes. In the two starved runs, none of 1,079 publishers' segments was listed late.

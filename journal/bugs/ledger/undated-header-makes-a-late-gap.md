# A header with no date makes its gap late

**How it shows.** Two runs of `empty-pockets-small`, on far too few cores, had three findings of P2. Times are in seconds.

| Channel | Request made | First task | Last byte planned | Last byte sent | Still undecided | Gap seen by |
|---|---|---|---|---|---|---|
| 280 | 100.4 | 101.3 | 102.3 | 102.3 | 109.0 | 110.0 |
| 996 | 66.6 | 70.6 | 68.5 | 71.0 | 75.1 | 77.5 |
| 826 | 40.6 | 44.5 | 41.8 | 44.7 | 49.9 | 51.1 |

In each, a starved gateway leased the position and never answered its sender. Each gap came within 8 s of the first task: a segment of 2 s, and then 6.

**Cause.** [A lease is dated](../../decisions/ledger/positions.md#dating-a-lease) by the publisher's reading of the gateway's clock. A publisher that has just moved to a gateway, or whose gateway has restarted, has none.
The gateway then dates the header by when it reads it. If the segment's end never reaches the playlist group, the gap is late by as long as the header waited.
The records have no request headers, so this is inferred. Two of the three gateways had restarted within 8 s, and a dated request that is 4 s old starts no work before its trailer, where these did.

It is the product's. In the last two, the lab's own publisher was also 2.5 and 2.9 s late with its last byte, and no read more than 6 s after that byte was wrong. The audit counts from the time that the publisher claims, as the product should.

**Why it stays.** Treating every undated header as old would hold the first segment after each move until its trailer. The cure is for a publisher to learn the clock as it dials, or for the gateway to use the kernel's time of arrival.

**Test.** `TestAHeaderAgesInTheSocketOfAGatewayThatItsSenderNeverMet`, which is marked. It shows the old header being taken for a fresh one.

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

**A wrong guess.** A publisher that has just moved does have a reading: it asks for the clock before its first segment. The first test paused a gateway that its sender had never met, and found work begun before the trailer.
But there only the question about the clock had waited. The header that followed was fresh, and rightly dated. The fault needs a restart, after which the publisher holds a reading of the *old* process's clock, and the gateway ignored it.

**Fix.** A header that is dated by another process's clock is refused, as such a trailer already was. The refusal carries the new clock, and every released publisher then sends the segment again at once. That costs one round trip, at the segment's first frame.
The refused position is noted, in case its publisher never comes back. That note, and a request with no date at all, is dated by when the kernel last received a byte of it. A later note with an earlier date is no longer dropped as a repeat.

| Option | Why not |
|---|---|
| Hold every undated header until its trailer | The first segment after each restart would wait for a whole transcode: 400 ms against 50 in the test |
| Only the kernel's time | It dates the last byte and not the first, so it can be 2 s late, and it misses a wait on the link |
| A new record that dates the header in mid-request | Released publishers would not send it |

**Tests.** `TestAHeaderAgesInTheSocketOfAGatewayThatItsSenderNeverMet` now asserts the date itself, at a new address and after a restart. Only the second failed before the fix.
`TestAGatewayThatHasRestartedHasItsFirstSegmentFromTheFirstFrame` shows that the wait is unchanged, and `TestAHeaderWithoutOurClockIsDatedByTheKernel` covers a publisher that is gone.

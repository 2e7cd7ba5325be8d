# After a stall of its uplink, a stream's segments were listed over 6 s after they came

**Found by** the outside checker. An RTMP encoder was cut off for 2.4 s in an outage of the ledger. Its next three segments were dated 2.3 s late, and the fourth was listed 6.3 s after it was sent.

**Cause.** What the stall had held up came at once, and so looked ahead of real time. Such segments go one at a time, and their 6 s begin at their turn. While listings were slow, each waited 2 s, and the punctual ones behind them lay unread in the socket for as long.
Uploads had been [cured of this](../uploads/upload-behind-a-late-one.md), and streams were left out.

**Fix.** A late segment of any sender leaves its schedule where it was, by up to 4 s. So a burst that only catches up waits for nothing.

**Test.** `TestAStreamsSegmentsAfterAShortStallKeepTheirOwnSixSeconds`. Without the fix, segments are dated up to 1.3 s late until the stream ends.

**Cost.** After a stall, up to three segments of a stream go to the workers together.

## Longer stalls: a fix that was taken out

Replaced by [room for a backlog](../../decisions/ingest/room-for-a-backlog.md).

The rest of a longer backlog still goes one at a time, each with 6 s from its turn. [We built a fix](stream-stays-behind-after-a-stall.patch): what only catches up goes three at a time, which is as many as before, and its wait counts.

| In simulation | As it is | With the patch |
|---|---|---|
| A stream stalls for 12 s, and segments take 3 s | 7 are dated late | None |
| Nine files come at once, and take 1.6 s each, on a fleet with room | 6 are dated late. All are listed | All are listed within 6 s |
| Eight files come at once, for one worker that takes 1.9 s each | All are listed, the last after 15 s | **3 are in time, and 5 are lost** |

The last row is `TestABacklogThatArrivesOutOfOrderIsListedWholeByOneSlowWorker`. Those files are 15 s of work, so no order lists them within 6 s: one promise has to give.
The video cannot be replaced, and the stall had made it late already. So the patch was undone, and `TestAStreamsSegmentsAfterALongStallKeepTheirOwnSixSeconds` is marked again.

Not tried: to let a backlog go as many at a time as the fleet has room for, and still date each by its turn. An ingest process does not know that room.

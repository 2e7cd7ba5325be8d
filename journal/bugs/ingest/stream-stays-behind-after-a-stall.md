# After a stall of its uplink, a stream's segments were listed over 6 s after they came

**Found by** the outside checker. An RTMP encoder was cut off for 2.4 s in an outage of the ledger. Its next three segments were dated 2.3 s late, and the fourth was listed 6.3 s after it was sent.

**Cause.** What the stall had held up came at once, and so looked ahead of real time. Such segments go one at a time, and their 6 s begin at their turn. While listings were slow, each waited 2 s, and the punctual ones behind them lay unread in the socket for as long.
Uploads had been [cured of this](../uploads/upload-behind-a-late-one.md), and streams were left out.

**Fix.** A late segment of any sender leaves its schedule where it was, by up to 4 s. So a burst that only catches up waits for nothing.

**Test.** `TestAStreamsSegmentsAfterAShortStallKeepTheirOwnSixSeconds`. Without the fix, segments are dated up to 1.3 s late until the stream ends.

**Cost.** After a stall, up to three segments of a stream go to the workers together.

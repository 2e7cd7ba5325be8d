# After a stall of its uplink, a stream's segments were listed over 6 s after they came

**Found by** the outside checker. An RTMP encoder was cut off for 2.4 s in an outage of the ledger. Its next three segments were dated 2.3 s late, and the fourth was listed 6.3 s after it was sent.

**Cause.** What the stall had held up came at once, and so looked ahead of real time. Such segments go one at a time, and their 6 s begin at their turn. While listings were slow, each waited 2 s, and the punctual ones behind them lay unread in the socket for as long.
Uploads had been [cured of this](../uploads/upload-behind-a-late-one.md), and streams were left out.

**Fix.** A late segment of any sender leaves its schedule where it was, by up to 4 s. So a burst that only catches up waits for nothing.

**Test.** `TestAStreamsSegmentsAfterAShortStallKeepTheirOwnSixSeconds`. Without the fix, segments are dated up to 1.3 s late until the stream ends.

**Cost.** After a stall, up to three segments of a stream go to the workers together.

## Longer stalls

That left the rest of a longer backlog to go one at a time, each with 6 s from its turn. We had seen only two other ways: to count the wait, and lose half of a 20 s backlog, or to send all at once, and make gaps in other channels.

**Fix.** What only catches up goes three at a time, which is as many as before, and its wait counts. A stream's wait is the time for which nothing was read, since its bytes lie in the socket meanwhile. Only what is ahead of real time is dated by its turn.

**Tests.** `TestAStreamsSegmentsAfterALongStallKeepTheirOwnSixSeconds`, and `TestUploadsAfterALongStallKeepTheirOwnSixSecondsAndGoThreeAtATime`.

**Cost.** A backlog that three at a time cannot clear in 6 s now has gaps, where all of it was listed late. At 1.6 s a segment, that is one of over 18 s. Its channel is back in real time sooner.
An older test wanted one worker, at 1.9 s a segment, to list all of a 16 s backlog. That takes 15 s, so it contradicted the promise. It now wants the three that fit.

# The first segment after funds return is lost in an old gap

**How it shows.** `empty-pockets-small`, with 400 accounts, had two findings of P10 in 23,100 segments. In each, a channel was refused for 14 to 16 s for lack of funds. The first segment that it could pay for was answered `gap` within 25 ms, and health blamed the encoder's uplink.

**Cause.** A sender gives a refused segment's position to the next one, unless it thinks that a gateway has touched it. That is a guess. In one finding, a gateway was killed 18 ms after the first header had been sent to it, and before it had answered.
In the other, a gateway refused the segment only at its trailer, after which it sends no sign that it has the position. The records do not show the leases, so those are inferred. Either way the position became a gap 8 s later, and the playlist group gave that gap as the answer to whatever came next.

**Options.**

| | |
|---|---|
| Guess better: count every broken or silent request as a touch, and add a sign after the trailer | A fourth and fifth case of the same guess. It does nothing for released publishers |
| The sender moves any segment that is answered `gap` at a reused position | It would buy a source that cannot be decoded twice, and learns only at the trailer |
| **The playlist group answers `conflict`** | It alone knows. Every publisher already moves on `conflict`, and it comes at the first frame |

**Fix.** A gap is another segment's if no source was ever bound to it, and the segment that meets it follows a discontinuity and is not overdue. Only the answer changes, so logs replay to the same state.
A segment after a discontinuity that stalls until its own lease runs out also meets this rule. It is then listed at the next position, where it was lost before.

The lab's broadcaster had no such move, and now has. It sends the segment again whole, which is later than the real publisher does.

**Tests.** `TestASegmentIsNotLostInTheGapOfTheOneThatItReplaces` and `TestASegmentMovesOnFromAReusedPositionThatHasBecomeAGap`.

# The lab's sender lost a segment at a reused position, and the product's does not

**Found by** the lab's audit, as one case of P10 in 697,739. After refusals for funds, a segment took a position that had become a gap, and got `conflict`.

**Cause, from reading.** Such a segment [moves to the next position](../../../internal/ingest/flight.go), unless a later one has that. The lab's sender places each segment at its first frame, so an answer that comes after the segment's end finds it taken.
The product's senders hold a segment back while the one before has been refused and is undecided.

**Test.** `TestASegmentMovesOnThoughItLearnsOfTheGapLongAfterItsEnd` gives the real sender that answer 1.5 s after the end, and nothing is lost. It passed with no change.

**Not changed.** The lab can still report such a case, and did twice in one run of `empty-pockets-small`. The one that I read was answered 145 ms after its end, about 20 ms after the lab places the next. In the product, an answer that takes over 2 s leaves the segment as the gap that it met.

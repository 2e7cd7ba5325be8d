# The first segment after funds returned became a gap

**Found by** one run of the lab, in which small accounts ran dry while a gateway was dead and the ledger was out for 10 s. Its audit said six times that a gateway's death had cost more than the segments in flight.
It showed again with 100 such accounts, 3 times on the last release and 6 on the code of that day, and was traced from the record.

**Cause.** The death had nothing to do with it. A gateway that is unavailable for a segment tells the playlist group, so that its gap is on time. The next try was refused for lack of funds, and after that refusal a sender gives the position to its next segment.
It went on doing so until money came back from escrow, by when the position had long been a gap. The first segment that could be paid for was answered "gap", and lost.

**Fix.** A position is not used again once any try for it was answered `unavailable`, at this gateway or at one that the publisher went past. The audit of the same run is then clean.

**The other half.** That run also counted 62 refusals of accounts that had funds. In the repeat, no large account was refused for funds. The lab's figure counts any account that ends with half of its deposit unspent or in escrow, and these had twelve segments' worth each, much of it in books that were not yet paid out.
That is a stated limit of P6. The figure was 0 and 397 in two runs of the last release, and 200 to 557 in three since, on a busy machine. The first run's record was not kept.

**Tests.** `TestNoSegmentTakesAPositionThatAnOutageHasMadeAGap` in `internal/ingest`, and `TestARefusalSaysWhetherAGatewayWasUnavailableBeforeIt` in `internal/publisher`.

**Cost.** Such a position is shown as a gap, as it mostly was already.

# A publisher that was silent for 2.2 s had its segment bought twice

**Found by** a model-run check of clients' histories.

**How it showed.** A publisher's connection carried nothing for 2.2 s, and it sent the segment to a second gateway too. The account paid for one whole segment more, though the promise allowed a sender 3 s.

**Cause.** The first gateway let the position go after 1 s, but kept its jobs. When the held bytes came, it passed the trailer on and paid in full.

**Fix.** [A trailer is passed on only by a gateway that is sure of the position](bought-twice-after-a-pause.md). One that let it go cancels its tasks once the segment is listed elsewhere.

The first idea was to void the tasks on letting go. But a sender could then feed one gateway for 1.9 s, show another a single frame, and have the workers' time for nothing, at every segment.
So the tickets are void only if the listing is at least as long as what came here, and only at the position's first gateway. Otherwise the segment is closed and paid for as far as it came.
A sender that does this on purpose can still waste one unfinished copy for each whole segment that it pays for, and gets no output from it.
A budget of voids for each channel was also considered. It would have made an honest channel pay for a hiccup in its first seconds, and new channels cost nothing.

**Tests.** `TestGatewayThatLosesASegmentBeforeItsEndPaysNothingForIt` and `TestSenderThatTurnsToAnotherGatewayAndFinishesNowherePays`, in `e2e`.

**Cost.** The first gateway's workers hold their credit until the other has listed the segment, and are not paid for it.

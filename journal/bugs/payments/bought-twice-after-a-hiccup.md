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

**What is left.** TCP's backoff can turn a cut of 2.4 s into a silence of over 3.65 s. The first gateway then closes the segment, and pays for what came, if the next has not yet listed it.
The outside checker's `senders` showed that in two segments of 1,767 in one run on three cores, and in none in another. Each paid for 8 frames of 50 twice. With a starved sender, on two cores, there were 16.
The gateway could wait for the other's decision, but workers give up a source after 4 s. A sender that finished nowhere would then have had their time for nothing. A longer wait at the workers would move this limit to the segment's deadline, and was not tried.
P10 lets a sender's stall cost the segment in flight, and the loss is only the part of it that had come.

# A signer's fast clock lost its kept sources

**Seen.** With real processes, 4 runs of 4. An encoder sent through an outage of the ledger, at a gateway whose clock was ahead. It then came back at another, and the recorders were held up until that broadcast was listed. Of 11 sources, none was kept with a clock 600 s ahead, and 6 with 20 s.

**Cause.** A source is discarded if a later broadcast was on air by its time. The two times are of different signers.

**Fix.** A source whose position is before that broadcast's first is kept, whatever its time.

**Left.** If no gap was reported for it, the next broadcast takes its position, and the times still decide. Nothing else in the store tells it from what a replaced sender goes on sending while it is cut off.
To keep both would put two encoders' video of the same seconds in an export. A sound cure dates each source and each listing by the ledger's calendar, which changes both formats.

**Tests.** Two cases of `TestWhereASourceBelongs`. `TestASourceIsKeptThoughItsClockIsAheadAndALaterBroadcastHasItsPosition` is marked.

# A signer's fast clock lost its kept sources

**Seen.** With real processes, 4 runs of 4. An encoder sent through an outage of the ledger, at a gateway whose clock was ahead. It then came back at another, and the recorders were held up until that broadcast was listed. Of 11 sources, none was kept with a clock 600 s ahead, and 6 with 20 s.

**Cause.** A source is discarded if a later broadcast was on air by its time. The two times are of different signers.

**Fix.** A source whose position is before that broadcast's first is kept, whatever its time.

**The rest.** If no gap was reported for it, the next broadcast took its position, and the two signers' times still decided. From version 9 [both are dated by the ledger](../../decisions/recording/dated-orders.md), and no signer's clock is read.

**Tests.** `TestASourceIsKeptThoughItsClockIsAheadAndALaterBroadcastHasItsPosition`, which was marked. The simulation's senders are up to ten minutes out.

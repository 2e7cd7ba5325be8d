# A segment that only a frozen gateway has gets no gap in time

**Open.** I see no fix.

**Found by** outside checks of the promises. The gateway is paused, starved or cut off from every node, and its sender has not sent the segment elsewhere. That shows in three ways.

| What happens | Marked test |
|---|---|
| The gap comes when the gateway is back, or with the sender's next segment elsewhere | `TestASegmentInAFrozenGatewayIsAGapInTime` |
| An uploader retries elsewhere, and is listed over 6 s after its first try | `TestARetryIsAGapIfItsFirstTryIsOverdueInAFrozenGateway` |
| The sender begins another broadcast, and the segment gets no position | `TestASegmentInAFrozenGatewayIsAGapThoughItsSenderStartsAgain` |

**Why there is no fix.** Take a second run, in which the gateway fails alike, but the sender stalls and never sends that segment there. Every other node sees the same in both runs, so they do the same.
A gap at 6 s would be wrong in the second: it would throw away a late sender's video, or stand for none. And once the next broadcast has its positions, no gap can go before them.

Dating each upload by its sender's schedule would mend the second row, and lose all of any sender that has fallen 6 s behind. `tombola publish` and an ingest process avoid all three, because they resend a segment with its true age.

**A starved gateway's late listings.** An earlier check had reported a publisher's segment that was listed 8 s after it was sent, with no cause. I ran the starved scenario once more.
None of 592 publishers' segments was late, and 6 of 1,142 others were, by up to 16 s from sending. The four that the check names are uploads. The two that I traced are the second row: their first tries were still unanswered in the starved gateway.
That run also had 41 late gaps among 47, and one RTMP channel with 17 gaps for 16 missing sources. I did not trace those.

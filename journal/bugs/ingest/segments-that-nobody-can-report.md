# A segment that only a frozen gateway has gets no gap in time

**A limit.** No design can do better. The manual states it, and tests hold it to its bounds.

**Found by** outside checks of the promises. The gateway is paused, starved or cut off from every node, and its sender has not sent the segment elsewhere. That shows in three ways.

| What happens | Test of its bound |
|---|---|
| The gap comes when the gateway is back, or with the sender's next segment elsewhere | `TestASegmentInAFrozenGatewayIsAGapOnceThatWakes`, `TestASegmentInAFrozenGatewayIsAGapOnceItsSendersNextGoesElsewhere` |
| An uploader retries elsewhere, and is listed over 6 s after its first try | `TestARetryWhoseFirstTryIsInAFrozenGatewayIsListedOnceWithinItsOwnSixSeconds` |
| The sender begins another broadcast, and the segment gets no position | `TestASegmentInAFrozenGatewayIsNeverInsertedOnceItsSenderHasStartedAgain` |

**Why there is no fix.** Take a second run, in which the gateway fails alike, but the sender stalls and never sends that segment there. Every other node sees the same in both runs, so they do the same.
A gap at 6 s would be wrong in the second: it would throw away a late sender's video, or stand for none. And once the next broadcast has its positions, no gap can go before them.

Dating each upload by its sender's schedule would mend the second row, and lose all of any sender that has fallen 6 s behind. `tombola publish` and an ingest process avoid all three, because they resend a segment with its true age.

**A second attempt to refute that.** These are arguments, with no runs.

| Idea | Why it fails |
|---|---|
| Lease the next position as soon as the last segment ends | The lease's gap is false for a sender that pauses for 6 s, which is the second run |
| Make that gap only if the channel's gateway is also silent | The gateway fails alike in both runs. With several gateways behind one address, the file may also be in any of them |
| Have the gateway tell a peer before it reads the body | The bytes are in its kernel's buffer, acknowledged, before the process runs at all |
| Have the retry say when its first try was | That works, and is what the project's own senders do. ffmpeg sends no such header |

**A starved gateway's late listings.** An earlier check had reported a publisher's segment that was listed 8 s after it was sent, with no cause. I ran the starved scenario once more.
None of 592 publishers' segments was late, and 6 of 1,142 others were, by up to 16 s from sending. The four that the check names are uploads. The two that I traced are the second row: their first tries were still unanswered in the starved gateway.
That run also had 41 late gaps among 47, and one RTMP channel with 17 gaps for 16 missing sources. I did not trace those.

# An upload that waited for the one before it was listed after its 6 s

Replaced in part by [one owner and one cursor](../../decisions/ingest/upload-owner.md).

**Found by** the outside checker's `starved` and `links`, as segments that were still missing over 6 s after they were sent, and were then listed. A model traced all 32 of five runs.

**How it showed.** Every one was an HTTP upload. The checker counts from when a file's first request began.

| Cases | What happened |
|---|---|
| 4 | The ledger was starved. The file reached its gateway 2 s before the retry of the one ahead of it, and was listed 6.7 to 7.7 s after it had arrived. That breaks P2 |
| 25 | The uploader timed out or was refused after 4 s or more, and sent the file to another gateway. No read lacked it 6 s after that request |
| 2 | The body was slow to cross a collapsed link, and was listed at once |
| 1 | A read lacked it at 6.1 s, while every node was starved. A listing that was proposed in time can commit late |

**Cause.** Segments that come faster than real time are dated one length apart, so that a backlog is listed. A file that had come *before* its predecessor was taken for one of those.

**Fix.** A file that arrived three quarters of its length before the last is dated by its own arrival, like one that arrived as long after.

**A wrong guess.** I first took that case for the price of pacing a backlog. But a backlog's files overtake each other by milliseconds, and not by seconds.

**Why the retries stay.** A file carries no time of its own, so each gateway ingests it when it arrives there. Often only a gateway that cannot reach the ledger knows of the first try. A publisher states its segment's age, and has no such case.

**Test.** `TestAnUploadAgesWhileItWaitsForASlowOneBeforeIt`, in `internal/ingest`.

**Cost.** A file that waits 6 s for the one before it is now a gap.

## Still open: the retries

Where the first try had a position, the group does know its age. I had it tell the gateway, which dated the retry by that, and the test below passed.
But `TestGatewayThatIsCutOffSendsItsEncodersAway` then failed, every time. The first gateway had held the upload for 5.3 s, and the second gave it up as a gap at 5.7 s, where it had listed it before.
[That hold is fixed now](cut-off-gateway-holds-upload.md), which leaves a retry about 3 s.

A second attempt gave the age in the answer to `Attribute`, which needs no new field. The test below passed, and so did the tests of uploads in `e2e`.
Then a gateway was paused with an upload in hand, and the upload was sent to another, three times for each row, with the built-in engine:

| Sent again after | Today | With its first deadline |
|---|---|---|
| 3.2 s | Listed whole at 3.6 s | Listed without some renditions |
| 4 s | Listed whole at 4.1 s | 503 |
| 5 s | Listed whole at 5.1 s | 503 |
| 5.5 s | Listed whole at 5.6 s | 503 |

Today's listings were all within the first try's 6 s. The change lost them, probably because the scheduler does not start what a segment of that age is unlikely to finish. That is worse than a late listing, so it is left out.
A cure must give the scheduler a fresh segment and the group the old deadline, which changes how a stored `Start` replays. `TestAnUploadThatIsSentAgainElsewhereKeepsItsDeadline` passes now.
Where the first gateway never reached the group, no fix is possible.

# An upload was bought twice when its gateway paused

Replaced in part by [the network's fund](../../decisions/payments/fund.md).

**Found by** a model-run check of clients' histories, once, after a pause of 4.5 s. It showed again in one of two more runs, and was traced from that record.

**How it showed.** An encoder gave up on a paused gateway after 2.5 s, and sent the upload to another. The first woke 0.24 s later, read the request that had lain in its socket, opened the position and bought it.
A tenth of a second after that the second started a new broadcast, took the position for the retry, and bought it too.

**Cause.** A publisher's resend is for the same position of the same broadcast, so it [waits for a gateway that may have paid](bought-twice-after-a-pause.md). An upload's retry starts a new broadcast, and a start freed the upload's positions whoever held them.
No pause was needed: a retry took them from a healthy gateway whose workers were half way through.

**Fix.** A start that would free a position which another gateway holds now waits at the leader, in the same queue and by the same rules as a resend. If the holder lists the upload, the retry gets that answer.
If it lets go or dies, or is silent until 2.5 s are left, the retry takes the position. Starts in earlier logs lack the field that asks for this, and replay as they ran.

A gateway could also have skipped an upload whose sender has hung up. But ffmpeg hangs up after every upload.

**Tests.** `TestUploadIsBoughtOnceThoughItIsSentAgainWhileItsGatewayWorksOnIt` in `e2e`, `TestTheRetryOfAnUploadWaitsForAGatewayThatMayHavePaidForIt` in `playlink`, and the transcript `retries.txt`.

**Cost.** A retry whose first gateway froze with the upload in hand is listed about 4 s after the upload first came, instead of at once. One whose first gateway is alive shares that one's outcome, even a gap.

**What is left.** A gateway that stays silent for 3.5 s after its workers were given the upload still has it bought again, as for a publisher. Those workers have earned their pay, and their outputs lie in the frozen gateway's sockets.
So one price is lost whatever the others do: they can buy the upload again, or leave a gap that was paid for. They buy it, since viewers then lose nothing.
The next gateway could not list the first workers' outputs either. Their receipts are for a source that the frozen gateway signed, and it alone knows which jobs were to be checked, so each would have to run again as a check.
Waiting was tried: the leader kept the position for the silent gateway until it was a gap. Real processes ran it three times each way, with an upload priced 64 and a pause of 10 s.

| The next gateway | The account paid | Viewers got |
|---|---|---|
| Takes over, as now | 128 | The segment |
| Waits | 64 | A gap, and the retry was refused |

So waiting wastes the same 64, and loses the segment too. It would also lose uploads whose gateway froze just before passing them on, which now cost nothing extra. The only other choice is that the first gateway voids its tickets when it wakes, which breaks P8.
The loss is one price for each upload that the paused gateway's workers had and that it had not listed, once for each pause.
P10 lets a gateway's death cost the segments in flight, and such a pause cannot be told from one.
`TestUploadIsBoughtOnceThoughItsGatewayStaysPausedAndItIsSentAgain`, in `e2e`, shows it, and is marked as expected to fail.

# A refused channel's positions got no gap until it returned

**Found by** an outside test of overload.

**How it showed.** Positions that were in flight when a channel was sent away stayed undecided for as long as it was refused, up to 25 s past their deadline.

**Cause.** A position that is refused for room may be used again, so a gateway does not report it. If a later segment has left, the sender cannot use it again, and says so once it is 6 s old. That word travels only with a segment. A refused sender sent none, a gateway refused one before reading the word, and for an encoder in the gateway's own process it was passed on only after admission.

**Fix.** A gateway passes the word on from a segment that it refuses, for room or for funds, and needs only the signed header for that. A refused sender tries one segment whenever another position becomes overdue, and also remembers those that it gave up without a request.

**Rejected.** The finder's experiment sent every segment while anything was overdue, and let each past the early refusal. A refused position is never answered, so that is all the media for the whole shortage. A signed position in the request for room would save the one try, but needs a new format, and would not help publishers that others have written.

**What is left.** A sender tries twice a second, so the gap can be 500 ms late. A refused uploader's files get their positions only when it is admitted, as before.

The finder's script passed twice afterwards, and so did its control. That proves little: it had shown the bug in 4 runs of 6, and did not in the one sound run that was made just before the fix.

**Cost.** One refused request, and one signature check, for each stranded position.

**Tests.** `TestARefusedPublisherReportsEachStrandedPositionOnceAndOnTime`, `TestARefusedEncodersOverduePositionsBecomeGaps`.

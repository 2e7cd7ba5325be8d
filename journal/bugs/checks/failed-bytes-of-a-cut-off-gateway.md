# Bytes that failed at a cut-off gateway were listed at another

**Found by** a reading. It had a marked test. The second gateway checked every job of the resent segment, but two colluders who were both drawn could pass that.

**Cause.** The second gateway sees the same messages whether the first saw a check fail or simply died. Only a referee's run stops colluders.

**What was tried.** Three builds, one run each, in the lab. Three gateways were each paused for 6 s. The referee had Kestrel's share of slots for one gateway's channels.
With whole segments there were 180 channels, and the referee was down during the third pause. In parts there were 90, and it was up throughout.

| A resent segment is made by | Gaps of 3,780, whole | Incomplete of 1,710, in parts | Viewers' stalls, in parts |
|---|---|---|---|
| Two operators, as it was | 0 | 0 | 66 s |
| A referee, or else not at all | 36, all with the referee down | 18, of which 11 gaps | 184 s |
| **Two operators, and a referee too if it has room to spare** | 0 | 0 | 69 s |

An earlier guess was that the second rule would make gaps on most of a gateway's channels at any death. That was wrong for whole segments, where few have their end at two gateways.
But it loses video at each takeover with no referee, or in parts, with no cheat at all. P13 and the publisher's failover promise that a gateway's death loses none.

**Fix.** The third rule, for a segment that is resent, or whose end went to two gateways.
At first a segment that goes on in parts kept the first rule, for fear that a referee's run would hide the late checks by which a gateway decides on look backs. But every job of such a segment is checked, so it has no sample to hide, and the run above shows no cost. It has the third rule too.

**Still open.** With no referee that has room, two colluders can still list those bytes. They are [withdrawn](plain-channels-keep-refuted-video.md) once the first gateway's dispute is heard.

**Tests.** `TestBytesThatFailedAtAGatewayWhichReachesNobodyAreNotListedAtAnother` has lost its mark. What stays is [a limit](../../decisions/checks/what-checks-cannot-promise.md), with a test of its bound. `TestColludersShowNoPartOfASegmentThatMayHaveFailedAtAnotherGateway` is for parts. A tester's reading then found that one in parts whose end went to two gateways had been left out: `TestColludersListNoSegmentInPartsWhoseEndWentToTwoGateways`.

**Cost.** Up to half of a referee, for a second after a takeover.

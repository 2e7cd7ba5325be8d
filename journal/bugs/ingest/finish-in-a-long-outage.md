# A clean finish in a long outage was announced as lost

**Found by** a tester, in 2 runs of 2, with the ledger or all gateways paused for 22 s. After the ledger's pause the playlist also stayed open. An outage of 10 s did no harm.

**Cause.** The ingest process gave up ending a broadcast after 8 s, and nothing tried again.

**Fix.** `ingest/end.go` sends an end until it is answered, with up to a second between tries, whether or not its caller still waits. A channel has one end on its way, and a later one replaces it, so an outage cannot pile them up.
The group's clock stands still while it has no leader, so the end comes well within the 12 s after which a loss is announced.

A background retry alone is not enough: `tombola publish` exits when its input ends, and a replaced ingest process when its last encoder leaves. So a stream waits for the answer for a minute, or for 5 s once its server is stopping.

An uploader had the same fault, which my first fix missed: its closing playlist waited only 20 s for the group, and ffmpeg sends that once. It now waits out the outage.

| Real ffmpeg by RTMP, SRT, a gateway's own port and a publisher. One run each | Before | After |
|---|---|---|
| The ledger is paused for 25 s | 4 of 4 `lost`, and left open | 4 of 4 `finished`, and closed |
| All gateways are paused for 25 s | 3 of 3 `lost`, and left open | 3 of 3 `lost`, and closed when the gateways return |

**Tests.** `TestAFinishInAnOutageEndsItsBroadcastSoonAfterThat`, `TestAnUploadersFinishOutlastsAnOutage`, `TestAServerThatStopsDoesNotOutwaitAnOutageForAnEnd` and `TestAChannelHasOneEndOnItsWayAndItOutlivesItsCallers`.

**What cannot be mended.** With no gateway, a ledger that runs hears nothing for 12 s, and must say `lost`, as its manual promises. It sees the same if the encoder has died.
A second `broadcast.ended` with `finished` would break the promise that a broadcast ends once, and a `resumed` before it would be false.

# One refused event held up a quarter of all channels' events

**Found by** a model-run test of clients, whose service answered 404 for one channel, as a backend does for a channel that it has deleted.

**How it showed.** The channels that shared its playlist group got no `broadcast` event, and no request was made for them. Nothing was counted as dropped. It would have lasted until 16,384 notices had pushed the refused one out.

**Cause.** A group's notices were one queue, confirmed only from its start. A gateway's own queue had the same fault, for an hour at a time.

**Fix.** Notices wait in lanes: one for a channel's broadcasts, one for its gaps, and one for each kind of word on an account or a worker. The group hands out the first of up to 32 lanes, and a gateway answers for each notice by its number.
The group also keeps each notice's pause. Had gateways kept it, the group could not have known which lanes to pass over, and 500 refused ones would have filled every answer. Notices that were never refused go first.

Gaps do not share the broadcasts' lane, or a service that refuses a type which it does not know would never hear of an end.

Any gateway now takes notices, where one had them all for 5 s. On paper that let a gateway which cannot reach the service win every retry, since a pause ends just as its next poll comes. So the others may have a refused notice after half of the pause.

A 410 or a `Retry-After` still stopped a whole gateway, which was [the same fault](retry-after-holds-all.md).

**Tests.** `TestEventsThatAreNeverTakenHoldUpNoOthers` refuses 1,200 lanes by 404, by 500 and by silence. `TestEachChannelsEventsArriveOnceAndInOrderThoughSomeFail` has three gateways, of which one reaches nothing. Both run on the real state machine.

**Cost.** The playlist log, its snapshot and the link's protocol changed. A poll reads every waiting notice while fewer than 32 are new. A request that times out delays its gateway's next round by 2 s.

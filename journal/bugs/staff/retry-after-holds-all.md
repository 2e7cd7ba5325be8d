# One channel's `Retry-After` or 410 silenced every gateway

**Found by** a model-run test of [the lanes](webhook-one-event-blocks-all.md), which had left this as it was.

**How it showed.** The service answered one channel's event with 429 and `Retry-After: 60`. Within 2 s all three gateways had tried it, and none sent anything for six other channels. A 410 stopped them all, and again after a restart.

**Cause.** A gateway took either answer for the whole service's, while the group passed the event on to the next gateway.

**Fix.** The wait goes to the group with the answer, and holds that event at every gateway, and nothing else. A 410 is a wait of a minute. A gateway cannot tell whose limit it has met: counting refusals of different channels would still have let one customer silence all.

**Test.** `TestAnEventThatIsToWaitHoldsUpNoOtherAndIsTriedByNoGateway`.

**Cost.** A service that wants no requests at all still gets the first of each lane once in each wait, at up to 64 a second from each gateway for each group. A 410 no longer stops a gateway, as Standard Webhooks suggests that it should.

# A webhook that was turned on missed the channels on air

**Found by** a model-run test of the operator's tools. The release before sent these gaps' events.

**How it showed.** Staff added `event_webhook` in a rolling restart. A publisher kept its broadcast through that, and its gaps and its end made no event.

**Cause.** The gateway that started a broadcast decided for good whether the group makes notices of it.

**Fix.** Every 2 s, a gateway that has a webhook asks each group for the notices of all broadcasts on air. One that had none gets its `broadcast.started` then, and the rest as usual.

**Test.** `TestABroadcastThatBeganWithoutAWebhookIsAnnouncedOnceAGatewayHasOne`, in the playlist package.

**Cost.** One command every 2 s for each gateway and group. Such a start is dated when it was announced.

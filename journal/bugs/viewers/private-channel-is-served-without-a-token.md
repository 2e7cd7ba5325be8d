# A channel that had just been made private was served without a token

**Seen.** A tester asked for a channel's recordings, clips and older segments as soon as the change had returned. All 20 requests got 200, as `public`, so a cache that had just been purged kept them again.

**Cause.** A request with no token believed the gateway's copy of the channel, which is up to 250 ms old, and of any age in a pause or a cut.

**Fix.** The change [waits for the gateways](../../decisions/viewers/changes-wait-for-gateways.md). A gateway whose copy is not fresh asks the playlist, or answers 503.

**Test.** `TestNoCallOrRouteGivesTheOldAnswerOnceAChangeHasReturned` and `TestAStaleCopyLetsNobodyInWithoutATokenUnlessNoGatewayHasTheLedger`.

**Cost.** See the decision.

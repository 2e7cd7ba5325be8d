# A gateway that is lost together with the ledger costs the others their encoders and viewers

**Found by** a reading of [the rule for shared outages](../../decisions/gateways/shared-outage.md). A tester then froze the ledger and one of three gateways: the other two answered 503 for every playlist, where a plain request should wait, and dropped the encoders at their own ports. ffmpeg gives up at either.

**Cause.** One gateway's silence was taken for a split, with a better side beyond it.

**Fix.** A listing needs a second gateway for its copy. So one gateway beyond a cut can list nothing, even with the whole ledger, and nobody gains by being sent to it. It now takes two silent gateways to make a split.

The other idea was to stay while most gateways answer. That strands every encoder of a big site that is cut off from a small one with the ledger, for as long as the cut lasts.

**Test.** `TestOneGatewayThatIsLostWithTheLedgerCostsTheOthersNoEncoderAndNoViewer` failed before the fix. `TestGatewaysThatAreCutOffTogetherSendTheirEncodersAway` asserted the bug, with one gateway beyond the cut. It now has two there, and asserts the same.

**Cost.** If it was a cut after all, viewers of recordings wait at gateways that pass `/readyz`, though the lone one could serve them.

**What stays.** Two or more gateways that die with the ledger look just like a split, and so does a gateway's only peer. Unless [the ledger is seen to exit](../viewers/last-gateway-refuses-in-an-outage.md), nothing tells them apart, so one of the two faults must be answered wrongly. An ingest process keeps its encoders in both.

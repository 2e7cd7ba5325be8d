# A publisher behind another cell's gateway met a new clock at each try

**How it showed.** `TestAnyGatewayServesAnyChannelAndACellsLossStopsNoOther` failed once. For 6 s every try of a segment was told "it cannot tell how long the request waited".

**Cause.** A gateway refuses a segment that is dated by another's clock, and the publisher dates it again by the refusal. So the proxy must not take that 503 for an unfit gateway.
It knew this refusal by comparing the request's `Tombola-Clock` with the reply's. But only a segment that is still arriving has that header. A whole one, which most repeats are, is dated only in its trailer.
So once the proxy had changed gateways, each refusal made it change again. What made it change the first time is not in the log; any 503 or a second of silence does.

An [earlier fix](../../decisions/ledger/several-cells.md#what-went-wrong-first) had missed this, because its test had a stand-in for both the publisher and the gateway, and that always sent the header.

**Fix.** The gateway marks the refusal with `Tombola-Misdated`, and the proxy goes by that alone. A new refusal code would have changed what publishers are documented to get.

**Test.** `TestAPublisherLearnsTheClockOfTheGatewayThatTakesOver` now has the real publisher and the real handler. Both of its cases failed before the fix.

# The retry of a listed upload was refused where it had failed

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** An upload that one gateway had listed got 409 when it was streamed again to the gateway before, and then 410.

**Cause.** That gateway began it on its own fenced broadcast, and later answered from that failure. It never asked the playlist group.

**Fix.** A head start is dropped once its broadcast is known to be replaced, and the retry of a failure asks the group first.

**Test.** `TestAListedUploadThatIsStreamedAgainToItsSendersLastGatewayGetsItsAnswer` and `TestAnUploadThatFailedHereAndWasListedElsewhereIsAnsweredAsListed`.

**Cost.** One playlist command for such a retry.

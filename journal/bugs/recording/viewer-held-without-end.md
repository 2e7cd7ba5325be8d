# A viewer waited without end at a gateway that could not reach the recorder

A reading of the code found it. A stock player has no way to try another gateway while its request is held.

**Cause.** The hold could not tell this gateway's trouble from an outage of the recorders.

**Fix.** If the gateway cannot connect to the owner for 4 s while the ledger goes on hearing it, held requests get 503.

**Test.** `TestAGatewayThatAloneCannotReachTheRecorderLetsItsViewersGo` and `TestAClientIsCutOffOnlyFromAnOwnerThatTheLedgerGoesOnHearing`.

**Cost.** They also get 503 if no gateway reaches a recorder that the ledger hears.

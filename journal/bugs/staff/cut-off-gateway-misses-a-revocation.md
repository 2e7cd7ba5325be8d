# A gateway that is cut off from the ledger goes on answering a revoked key

**Found by** a reading of the code, and then shown on real processes: after `network revoke` had returned, its link port still took the key, for as long as the cut lasted.

**Cause.** It heard of revocations only from the ledger, though it asks another gateway how it fares four times a second.

**Fix.** That answer now has a count of revocations, and a gateway that has fewer fetches the list. Revocations are for good, so the longer list is the later one, and no version is needed. A revocation returns one second after the gateways have it or have lapsed, where the two waits used to overlap.
To ask a peer at each call would rest on no delay. But those questions come through the link port too, and in an outage each would wait on another.

**Test.** `TestAGatewayThatIsCutOffFromTheLedgerHearsOfARevocationFromAnother` failed before the fix.

**Cost.** A revocation takes up to a second more. A gateway that starts just after a restore can hear of a revocation that the restore lost, and then keeps to it.

[A gateway that reaches nobody who knows](what-a-revocation-does-not-reach.md) still answers.

# A gateway whose peers were absent listed with one copy

**Found by** a model-run test of bonds and faults, after the list of promises showed that two pages disagreed.

**How it showed.** Of two gateways, one was stopped. After 33 s the other listed again. It was killed and the first started, which listed those segments and answered 503 for each.

**Cause.** The ledger marks a gateway absent after 30 s. It then left the store's peers, and a store with no peers took the network for one of a single gateway.

**Fix.** When every other gateway is absent, those that are not revoked stay the store's peers. It goes on dialling them, and lists nothing until one answers. Only revoking them makes a network of one.

**Test.** `TestAGatewayIsAloneOnlyOnceAllOthersAreRevoked` holds the choice of peers. The store's own tests show that it holds nothing while it has peers and no link.

**Cost.** Availability. A last gateway used to list again after 33 s. It now stays off air until another returns, or staff run `tombola gateway remove` for each of the others.

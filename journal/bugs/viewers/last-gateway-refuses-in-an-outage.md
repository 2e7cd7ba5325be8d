# The last living gateway refuses public video in an outage

**Found by** a tester, in 2 of 2 runs. With two of three ledger nodes and two of three gateways dead, the third answered 503 after 5 s for public segments that it held. `f416694f` served them.

**Cause.** It is the price of a fix: a gateway that may have missed a deletion, or a turn to private, no longer goes by its old copy. This one cannot tell the others' deaths from being cut off itself.

**Why it cannot be mended.** Take two runs. In one, the other gateways and the ledger die. In the other, this gateway is cut off from them, and the channel is deleted. It hears the same in both, so it serves in both or in neither.

| Way out | Why not |
|---|---|
| Take a refused connection for a death | A firewall or a proxy refuses too, and a dead machine does not |
| A deletion waits for every gateway | One dead gateway then stops all deletions |
| Serve for 30 s, and have a deletion wait as long | Any gateway's death then makes deletions fail, since the API gives up after 15 s. Outages are often longer |

A refusal in doubt is better than the old wrong answer, and P9 asks for only one gateway's death. `TestTheLastLivingGatewayServesItsPublicSegmentsInAnOutage` is marked.

**The other side of it.** Gateways that lose the ledger together, and still hear each other, do serve. If the ledger lives and a channel is deleted, its last public segments can be fetched there. To refuse would end every viewer in every outage. `TestGatewaysThatAreCutOffTogetherServeNothingOfADeletedChannel` is marked.

With only one gateway lost beside the ledger, the others [no longer refuse](../ingest/gateway-lost-with-the-ledger-drops-encoders.md).

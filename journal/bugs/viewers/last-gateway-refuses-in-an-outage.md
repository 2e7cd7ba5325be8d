# The last living gateway refuses public video in an outage

Replaced by [takedowns by majority](../../decisions/viewers/takedowns-by-majority.md).

**Found by** a tester, in 2 of 2 runs. With two of three ledger nodes and two of three gateways dead, the third answered 503 after 5 s for public segments that it held. `f416694f` served them.

**Cause.** It is the price of a fix: a gateway that may have missed a deletion, or a turn to private, no longer goes by its old copy. This one could not tell the others' deaths from being cut off itself.

**Fix.** A gateway keeps an idle connection, a lifeline, to each ledger node. A node has exited if that was closed in good order, and its port has refused ever since.
If that left no majority before the gateway's copy had lapsed, the ledger has confirmed nothing without it, and no silent gateway is better off. So it serves, answers other nodes' keys, and keeps its encoders, as in any shared outage.

| Option | Why not |
|---|---|
| Take any refused connection for a death | A firewall or a dead proxy refuses too. But a firewall resets where a kernel closes, and behind a proxy the node names another address than was dialled |
| Watch the links that exist | A process that dies with unread bytes resets them, as a firewall does |
| Watch the other gateways | Their deaths say nothing of the ledger, which may be deleting channels beyond a cut |
| A deletion waits for every gateway | One dead gateway then stops all deletions |
| Serve for 30 s, and have a deletion wait as long | Any gateway's death then makes deletions fail, since the API gives up after 15 s. Outages are often longer |

**Tests.** `TestTheLastLivingGatewayServesItsPublicSegmentsInAnOutage` and `TestGatewaysThatAreKilledWithTheLedgerCostTheOthersNoEncoder` fail without the fix. `TestTheLastLivingGatewayServesNothingThatWasDeletedWhileItSlept` fails if the copy's age is left out. Firewalls and proxies are tested in `internal/ledger/lifeline`.

**What the fix caused.** A tester paused the last gateway, brought the ledger back and deleted the channel. On waking, the gateway served it for 2 s, by what it had concluded before the pause. Each request now checks that the exit still lasts, unless another gateway answers (`TestTheLastLivingGatewayServesNothingThatAReturnedLedgerDeletedWhileItSlept`).

**Cost.** One connection for each gateway and ledger node, and four dials a second to a node that is down. A firewall that begins to refuse while the ledger is down hides its return.

**What cannot be mended.** Take two runs. In one, the machines of the ledger and the other gateways freeze or lose their power. In the other, this gateway is cut off from them, and the channel is deleted. It hears the same in both, so it serves in both or in neither.
A refusal in doubt is better than the old wrong answer. So it also refuses if the ledger is behind a proxy or NAT, is of `f416694f`, or had hung for 5 s before it exited. `TestTheLastLivingGatewayServesItsPublicSegmentsThoughTheLedgerFellSilent` is marked.

**The other side of it.** Gateways that lose the ledger together, and still hear each other, do serve. If the ledger lives and a channel is deleted, its last public segments can be fetched there. To refuse would end every viewer in every outage. `TestGatewaysThatAreCutOffTogetherServeNothingOfADeletedChannel` is marked.

With only one gateway lost beside the ledger, the others [no longer refuse](../ingest/gateway-lost-with-the-ledger-drops-encoders.md).

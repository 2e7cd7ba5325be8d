# A node that is parted from the leader refused every dispute

**Found by** an outside test, which still showed in one run of three after [gateways were let to poll such nodes](failed-check-on-a-cut-off-node.md).

**How it showed.** One ledger node was parted from the others, and one gateway reached only that node. Its 32 failed checks bound no other gateway, though all of them polled the node.

**Cause.** A node answers a key only by a list of revoked keys that the leader gave it within the last second. So it took disputes for up to a second after the cut, and the test passed if the checks failed in that second.

| Option | Verdict |
|---|---|
| Go by the node's own list in an outage, as reads of its state do | A revoked key could then accuse any worker, and clear any dispute |
| That, for accusations only | A revoked gateway could still hold up bonds, and fill the store |
| **Refuse it as before, but hold the claim in memory, and list it under its gateway's name** | Chosen. The gateways that poll the node hear the leader, so they can judge that name |

Only a claim that bars bytes is held, 1,024 for each gateway. Referees and other nodes ignore held claims. Once the node hears a leader again it files them, or drops them if the gateway is revoked, so they outlast that gateway.

A gateway also waited 250 ms after each refusal, so its 32nd claim would have come 8 s late. A claim's first try at a node now goes ahead of retries, and does not wait.

**Tests.** `TestClaimsThatALeaderlessNodeRefusesBindAtOnceUnlessTheirGatewayIsRevoked`, `TestANodeHoldsOnlyClaimsThatBarAndSoManyOfEachGateway` and `TestANodeWithNoLeaderRefusesAGatewaysDisputeAndListsItUnderThatName`. The outside test passed six runs of six. With the node parted 3 s sooner, it showed in both runs before the fix, and in none of four after.

**Cost.** None while nodes hear a leader. A node that is down is dialled once more for each claim.

# A failed check that only a cut-off node has

**Found by** reading. It was a stated cost of [disputes without polling](../../decisions/checks/evidence-intake.md), and made P3 weaker than in 0855db6f.

**Cause.** Gateways heard of disputes only from the money group's leader. If the accusing gateway reached only a node that the leader did not, the bytes were barred nowhere else, though other gateways could reach that node.

| Option | Verdict |
|---|---|
| Poll every node again | 2,000 calls a second with 100 gateways, when nothing is wrong |
| Poll every node before listing a resent segment | It misses an upload that comes again at a new position, and resends are most common when the ledger is overloaded |
| The leader names the nodes whose dockets it fails to copy | A list takes 3 s to time out, and a resent segment is listed in about 1 |
| **The leader names the members that Raft has not heard for three pings, and gateways poll those** | Chosen. It costs nothing while all is well. A leader that answers has heard a majority, so only a minority is polled for long |

The polls go on for 6 s after the node is heard again, until the leader has copied from it. A node that is cut off just as it takes a dispute is first polled up to 0.9 s later, where 0855db6f took 0.25 s.

**Tests.** `TestAFailedCheckBindsAGatewayThoughOnlyANodeThatIsCutFromTheLeaderHasIt` and `TestTheLeaderTellsGatewaysWhichNodesItDoesNotHear`.

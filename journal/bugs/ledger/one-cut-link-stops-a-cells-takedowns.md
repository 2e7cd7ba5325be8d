# One cut link stopped a cell's takedowns

Two outside tests found it. A cell's leader lost the ledger's nodes, while its two peers reached them. It kept the lead, and no deletion, new key or turn to private was confirmed in that cell. The same followed if the money group's leader lost the cell, or if staff revoked the key of the cell's leader.

Only leaders deal between the two clusters, and losing the other was no reason to hand over.

Each node now calls every node of the other side once a second, and tells its peers how many it misses. One that has missed more than a peer for 5 s hands its groups on, and `status` says why. A refusal of its key counts as a miss.

| Option | Why not |
|---|---|
| Call through a peer | Each of a dozen calls would need a relay, with the first caller's rights |
| Probe only the other side's leader | With one link cut between the two leaders, both hand over, both then reach the new one, and both take the lead back |
| Mark any node that misses one as a poor leader | While a node or a cell is dead, all would be marked, and a node that freezes could no longer be told from the rest |

It costs each ledger node one empty call a second for each node of a cell, and the reverse. Takedowns in that cell still fail for about 8 s.
If all of a cell's nodes lose the ledger's and staff reach both, `status` still shows no alert.

`TestScriptALeaderThatAloneHasLostAnotherClusterHandsOver` has the rule. The probes are shown only by the outside tests' scripts.

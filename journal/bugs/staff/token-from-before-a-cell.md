# A node with a token from before its cell never started

An outside test found it. A token carries the network file of its day, and a node never replaced its copy. A pod has no shell, so a new token did not help, and pods would also have lost a ledger whose nodes were all replaced.

A node that has a token now asks the ledger's leader for the addresses in its network file, at each start and once a minute, and copies them.

| Option | Why not |
|---|---|
| Let the token replace the file | An old token would undo staff's newer file at each start, and running pods would learn nothing |
| Let the ledger's answer replace the whole file | Staff copy the file to one machine after another. A gateway that got it first would lose its cell until the leader had it too |
| Only ever add addresses | My first fix. I took a dead address to cost one more attempt. An outside test showed that disputes and evidence count majorities over that list, so none was ever safe once nodes had been replaced |

So each list that the leader has replaces the node's, and a cell that it lacks stays.
It costs each such node one handshake a minute, and a start in an outage of the ledger 2 s.

Test: `TestANodeLearnsOfTheCellsAndLedgerNodesThatItsTokenLacks`.

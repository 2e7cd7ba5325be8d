# Recorders with an old network file were not found

**Found by** a tester, who replaced a ledger node as the manual says, and left the recorders' `network.json`. 20 of 20 `recording list` said that none was running.

**Cause.** A node knows only the recorders that call it, and they called only the nodes in their file. A client then believed the first node that answered.

**Fix.** Each answer to a recorder names the members, and it calls those too. It keeps to its file's address for a node that has answered there, which may be a proxy's.
A client that is told of no present recorder asks the other nodes, which also covers a node that recorders alone cannot reach.

**Tests.** `TestARecorderCallsEachMemberThoughItsNetworkFileIsOld`, `TestARecorderThatReachesOneNodeLearnsOfTheOthersAndIsFoundThroughAny`.

**Cost.** While no recorder runs, each such question goes to every node, and may take 250 ms more.

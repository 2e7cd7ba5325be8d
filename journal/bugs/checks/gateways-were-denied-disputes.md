# Gateways were denied the disputes of a node that the leader cannot reach

**Found by** an outside test. One gateway had 32 open disputes, and the others none.

**Cause.** Gateways poll a node that the leader does not hear. An earlier change had taken `ListDisputes` from their role, so each poll was denied, and nothing logged it. The poll's own test passed, since it calls a store with no table of roles in front.

**Fix.** Gateways may list disputes, at the money group's nodes and at a cell's.

**Test.** `TestEachRoleMayMakeEveryCallThatItsCodeCanReach` type-checks the program, and follows every name from each role's package to the calls of the ledger's API. It holds each against both tables of callers. So a new call needs no new test, and one that only a rare fault reaches is covered.
It takes about 10 s. A list of each role's calls, kept by hand, would have been forgotten in the same way as the table.

**The same mistake elsewhere.** The test covers gateways, ingest processes, recorders, referees, workers, ledger nodes, the HTTP API, the console and `cell empty`. It found no other denied call.
It does not cover the commands, whose package also starts every node. It cannot tell which kind of node a call goes to, nor a cell's node from the money group's as the caller.

**Cost.** None.

# A node that was stopped as it started never left

**Found by** sending SIGTERM to 40 new nodes of each role, from 0 to 60 ms after each asked to enrol, as an autoscaler that changes its mind may.

**How it showed.** Each exited with 0. But 5 gateways and 6 ingest processes stayed listed as down, so the network was at risk until staff forgot them. And 15 workers kept their bonds, with no process to retire them.

**Cause.** SIGTERM cancelled the call to join, which the ledger had often taken already. The node took the cancellation to mean that it had never joined.

**Fix.** A node that leaves gives that call 3 s more, and then stops by the ordinary way.

**Test.** `TestOnlyANodeThatLeavesFinishesJoiningOnceItIsStopped`. The same run then left none of the 120 behind; that run is not in CI.

**Cost.** A node that is waiting for a ledger that is down takes 3 s longer to stop.

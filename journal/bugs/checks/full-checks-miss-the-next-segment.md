# A lone cheat's video was listed just after every job was to be checked

**Seen.** A tester uploaded a file as soon as `channel set --check-percent 100` had returned. It was listed on one cheat's word, in 3 of 3 runs.

**Cause.** The gateway took the share from its copy of the channel, which is up to 250 ms old. The rate cap, the caps on a source and the stream key lagged alike.

**Fix.** Each of those changes [waits for the gateways](../../decisions/viewers/changes-wait-for-gateways.md). A gateway can also plan a segment while its copy is stale, and start the jobs once it is fresh. If that brings more checks or a lower rate cap, it does not list the outputs.

**Test.** `TestAGatewayIsAwaitedUntilItsCopyHasAChangeOrHasLapsed` and `TestAChangeThatTakesSomethingAwayReturnsOnlyOnceTheGatewayHasIt`.

**Cost.** See the decision. A segment that meets both a stale copy and such a change is a gap.

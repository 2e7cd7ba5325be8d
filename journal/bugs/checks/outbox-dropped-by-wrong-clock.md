# A gateway that restarted a day later deleted its unfiled disputes

**Found by** a model-run test that tried to break [the gateway's folder](evidence-lost.md).

**How it showed.** A gateway had 135 disputes that no ledger node had. It came back with its clock 25 hours ahead, and deleted them all.

**Cause.** It dropped files over a day old, as a ledger node does, before it sent any.

**Fix.** It files whatever it finds. A dispute's day begins when a node first has it.

**Test.** `TestADisputeOutlastsAGatewayThatIsKilledWhileItReachesNobody` in `internal/ledger/docket`, whose gateway now stays away for two days.

**Cost.** A very old dispute may be heard twice, which does no harm.

# Disputes without evidence had honest work bought twice for a day

**Found by** a model-run test of the core, which filled [the docket](evidence-lost.md).

**How it showed.** With the referee away, one cheat's disputes filled the ledger nodes' 1 GiB for evidence. The referee came back and convicted it. But the honest checkers stayed accused, and every gateway went on running all of their jobs twice.

**Cause.** A dispute that was kept without its evidence could never be ruled on, and stayed open for its day. So did one that every node had refused, at its own gateway.

**Fix.** A referee closes a dispute that is 40 s old once it has heard that there is no evidence for it: from every node, or from a majority that have the dispute. A gateway closes one that no node took, after a minute. The bytes stay barred in both cases.
That alone would let one cheat fill the room so that another goes free. So a full node now drops the newest evidence against the worker of whom it has most, to keep some against each.

The word of any majority would not do: the missing node may be the only one that a dying gateway reached.

**Tests.** `TestADisputeThatCanNeverBeHeardIsClosed` in `e2e`. `TestOneWorkersEvidenceDoesNotCrowdOutAnothers`, `TestEvidenceIsLostOnlyIfEveryNodeSaysSo`, `TestEvidenceThatAMajorityDidNotKeepIsLostThoughANodeIsDown` and `TestADisputeThatEveryNodeRefusesAccusesNobodyForLong` in `internal/ledger/docket`.

**Cost.** An honest output whose dispute was closed unheard is made by a referee if it comes again in that channel within the day.

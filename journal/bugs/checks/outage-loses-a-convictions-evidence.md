# A restart of the ledger lost a conviction's evidence

**Found by** a tester, who killed the ledger's nodes just as the referee dialled them with the evidence, or paused the referee for 35 s then.
With every disk intact and the bond held, `conviction replay` said that no node had the source, in 6 of 6 runs. So staff could not have cleared an honest worker.

**Cause.** `Deposit` gave a node up at a broken connection, or after 30 s, and only logged that. The referee then deleted its verdict's file. That was the last copy, since the docket drops its own at the ruling.

**Fix.** `Deposit` goes on until most nodes have kept the evidence, or refuse it for good, as they do once the bond is no longer held. The pause between rounds doubles, up to ten minutes.
It fails only if its caller stops, and the referee then keeps the file for its next start. A gateway's deposit of the worker's output is retried in the same way, but only from memory. A replay needs only its hash.

**Tests.** `TestADepositGoesOnUntilMostNodesHaveTheEvidence` breaks off the call to each of three real nodes. `TestAVerdictIsKeptUntilTheLedgerHasItsEvidence` stops the referee between the conviction and the deposit.

**Cost.** While most nodes have no room for evidence, the referee keeps each conviction's source on its disk and in memory, for up to the week of the hold.

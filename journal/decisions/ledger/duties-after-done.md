# What a node still has to do after it has said "done"

**The problem.** Several bugs were one mistake: a node answered, and kept the rest of the work in memory. So I went through every goroutine, timer and queue that outlives the call which starts it, in gateways, ledger nodes, workers, recorders and ingest.

**The rule.** Do not answer yet, or keep the duty on a disk or in the ledger until it is confirmed, or have another node do it too.

Each test ends the node between the answer and the duty. Most kill its process. Those with a star stop the real component inside the test, and start another on its folder.

## Kept

| After | The duty | Is kept in | Test |
|---|---|---|---|
| **A gateway** | | | |
| lists a segment | Serve its bytes | Two gateways | `TestSegmentOutlivesTheGatewayThatTookItOver`, `TestEveryGatewayRestartsInTurnAndNothingIsLost` |
| | Pay its winners | The ledger, before the listing | `TestWinIsPaidThoughTheGatewayAndTheWorkersDiskAreLost` |
| | Count its usage, and end its broadcast | The playlist group | `TestUsageIsExactAndEveryBroadcastEndsThoughItsGatewayDies` |
| | Rerun it, after a look back | The docket. [Mended](../../bugs/checks/look-back-dies-with-its-gateway.md) | `TestALookBackIsHeardThoughItsGatewayIsKilled` |
| takes a position | Decide it in 6 s | The playlist group | `TestAPositionBecomesAGapThoughItsGatewayIsKilled` |
| shows a part | Finish its segment | The playlist group, and two gateways | `TestPartsGoOnAtAnotherGatewayWhenTheirsDies` |
| reads a late result that is earned | Pay it | Its disk. [Mended](../../bugs/payments/stopped-gateway-drops-an-earned-debt.md) | `TestAnEarnedDebtIsPaidOnceWheneverItsGatewayDies`* |
| sees a check fail | File the dispute and its evidence | Its disk | `TestADisputeOutlastsTheDeathOfItsGatewayInAnOutageAndThenEveryDisk` |
| | Bar those bytes | The docket | `TestAFailedCheckOutlastsItsGatewayAndBindsTheSameBytesInAnotherBroadcast` |
| leaves a check unfinished, with no referee | Have it judged | The docket | `TestAnOutputWhoseCheckDidNotFinishOutlastsItsGateway` |
| hears a verdict | Commit the ban and the withdrawal | The referee does both too | `TestVerdictsThatNoGatewayHearsReachViewersRecordingsAndClips` |
| sees an event | Post it | The playlist group | `TestAnEventIsPostedThoughTheGatewaysThatSawItAreKilled` |
| **A referee** | | | |
| announces a verdict | File the conviction | Its disk | `TestAVerdictAndItsEvidenceOutlastTheKillOfTheRefereeAndThenOfTheLedger` |
| | Deposit the evidence | Its disk | `TestAVerdictAndItsEvidenceOutlastTheKillOfTheRefereeAndThenOfTheLedger` |
| | Withdraw the output | Its disk | `TestAVerdictIsKeptAfterItsConvictionUntilItsOutputIsWithdrawn`* |
| | Withdraw it again after a restore | Its disk | `TestARefereeRepeatsItsWithdrawalsOnlyToALedgerThatWasRestored`* |
| **A worker** | | | |
| signs a result | Claim its ticket | Its disk | `TestRedeemsWinnersAcrossARestart`* |
| **A ledger node** | | | |
| takes a ticket | Pay it at its draw | The log | `TestARegisteredWinIsPaidThoughEveryNodeIsKilledAndOnlyTheLedgerReturns` |
| takes arrears | Pay them from the next money | The log | `TestArrearsOutliveTheKillOfEveryLedgerNode` |
| takes a withdrawal | Unlock it | The log | `TestWithdrawalsWaitAndSpareEscrowThroughCrashes` |
| changes a stream key | End the broadcast | The log, from which every node orders it | `TestANewKeyStopsABroadcastWhoseGatewayDies` |
| takes a dispute | Have it heard | Its disk | `TestADisputeOutlastsTheDeathOfItsGatewayInAnOutageAndThenEveryDisk` |
| takes evidence | Keep it while the bond is held | Its disk, its peers and its archive. [Mended](../../bugs/restores/restore-loses-evidence.md) | `TestAVerdictAndItsEvidenceOutlastTheKillOfTheRefereeAndThenOfTheLedger`, `TestEvidenceOutlastsTheReplacementOfEveryNode`*, `TestARestoreKeepsTheEvidenceOfAHeldBond`* |
| answers staff | Archive the change | The answer waits for it | `TestTheManualsRestoreLosesNothingThatWasConfirmed`, `TestWhatWasAwaitedOutlastsAPowerLossAndTheRestDoesWithinASecond`* |
| **A recorder** | | | |
| takes a segment | Store it | Two recorders' disks | `TestASegmentThatWaitsForTheStoreOutlastsTheKillOfEveryGatewayAndRecorder` |
| closes a recording, or stores a gap | Announce it | The store, which marks it as live until then | `TestWhatIsLostWhenAllFailAtOnceIsAnAnnouncedGap`* |
| hears of wrong video | Take it out | The playlist group, until it is confirmed | `TestAWithdrawalReachesARecordingWhateverFails`* |
| answers a deletion | Erase the packs | The tombstone | `TestADeletedRecordingIsErasedThoughTheRecorderThatAnsweredIsKilled` |

An ingest process confirms nothing to an encoder, and an upload is answered only once viewers can see it.

## Lost with a gateway, on purpose

| The duty | What a crash costs | Why it is not kept | Test of that outcome |
|---|---|---|---|
| Charge a listed job | The fund bears it | A second commit before each answer. No account or worker loses | The scenario `gateway-dies` |
| Void a ticket that has no result | The fund repays it, if it wins | The same | `TestATicketWithNoResultIsRefundedIfItsGatewayIsKilled` |
| Report its tallies | Up to 10 s of tickets show as luck on a statement | No money moves by them | `TestAStatementHasEveryWinThoughItsGatewayIsKilledBeforeItsTallies` |
| Deposit the cheat's own output | `replay --save` lacks that file | A replay needs only its hash | `TestAConvictionCanBeReplayedThoughItsGatewayIsKilledAtTheVerdict` |
| Have a waiting referee judge an output that was never listed | That output goes unjudged, as most do | Filing each costs every ledger node a write, in overload. No worker can cause the crash | `TestAnOutputThatWaitsForARefereeIsNotListedIfItsGatewayIsKilled` |
| Pay a result that may be a copy, once it has its 20 in time | The worker loses it | [It is not earned yet](../payments/what-payments-cannot-promise.md) | `TestTheCoverOfAPossibleCopyGoesBackIfItsGatewayIsKilled` |

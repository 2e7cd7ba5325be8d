# What a recording can still lose, and why

Replaced in part by [A recorder deletes only on proof](deleting-on-proof.md).

A fault should cost only time. P11 promises less in these cases, so each was looked at again.

| Case | What happens | Can it be fixed? |
|---|---|---|
| The store is down for over ten minutes | Nothing, while the recorders' disks have room. No timer is involved (`TestNoTimerLimitsAnOutageOfTheStore`) | Ten minutes only sizes the disks. Once they are full, the choice is a gap or stopping the broadcast |
| No recorder runs for over an hour | Every loss now [has its gap](../../bugs/recording/loss-with-no-gap.md) | Fixed |
| Both of a segment's gateways die before a recorder has fetched it | A gap and an event, for what was listed in about the last half second (`TestOnlyTheLastSegmentBecomesAGapIfAllGatewaysDieAtOnce`). That fits a tester's 4 and 13 segments, the latter of 33,717 with all gateways killed three times | Only if each listing waited for two recorders' disks. Their trouble would then stop live channels, which P2 forbids |
| The only recorder with a segment is away for over five minutes | A gap and an event | It takes an outage of the store and two failed recorders. Nobody can tell an absent machine from a dead one, and the recording stands still meanwhile, so some limit must be. Filling the gap later would change a page that viewers have verified |
| The ledger is restored | One gap, though nothing may be lost | What was listed in the last half second died with the ledger, so no recorder can know that nothing was |

None of these alternatives was built.

Two owners in a split lost nothing, but gave a wrong answer. [A lease from most nodes](lease-from-most-nodes.md) has ended that.

# A verdict after a restore did not reach a lost channel's recordings

**Found by** a reading, and listed as a limit of [adopting recordings](../../decisions/recording/adopting-lost-recordings.md). Video that a referee had found wrong stayed in them for good.

**Cause.** There were three. The ledger dropped a verdict from before the restore unless its catalog had the channel as recorded. No recorder was fed the verdicts of a channel that had only adopted its recordings. And a recorder withdrew only under the channel's own creation id.

**Fix.** The playlist group keeps every such verdict until a recorder confirms it. A channel that has adopted recordings is fed. A recorder applies a verdict from before a restore to every namesake that the store has, adopted or not, since staff may adopt one after the verdict has been confirmed. A result's id names its job and its bytes, so it can match no other video.

**Cost.** One more list of the store for each such verdict. A verdict for a name that is never used again stays in its group.

**What is left.** If the verdict comes before the namesake is created, and that is created in another cell than the verdict's, it does not arrive. Create it in the cell that had the lost channel.

**Test.** `TestAVerdictThatComesAfterARestoreReachesALostChannelsRecordings`.

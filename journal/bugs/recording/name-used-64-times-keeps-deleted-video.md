# A deleted channel's video stayed if its name was used 64 more times

**Found by** an outside test, in two runs of two. The recorders were stopped meanwhile. Afterwards the video was never erased, and `recording adopt` brought it back.

**Cause.** The ledger remembers 64 creations of a name. It took an older one for a creation that a restore has lost, whose video must be kept. A deletion since the last restore already settled that doubt, but it was marked by the restore's date, which is 0 in a ledger that was never restored.

**Fix.** From version 9, a ledger that was never restored counts any creation that it may have forgotten as deleted. Keeping every id was not built: it would grow without bound at an owner's will.

**What is left.** If all 64 uses came before a restore, and no deletion follows it, the video waits as an orphan until the name is deleted again.

**Test.** `TestADeletedChannelsRecordingsAreErasedHoweverOftenItsNameIsUsedAgain`.

# One damaged pack stopped a channel's recording, listing and erasure

**Found by** a tester, who cut one byte from a ready recording's last pack. The next broadcast made no pack. `recording list`, `delete` and the account's `usage` failed, and deleting the channel erased nothing.

**Cause.** A recording's whole state is the head in its newest pack, and every write, list and deletion began by reading that.

**Fix.** The recording [goes on from its last pack that reads](../../decisions/recording/lost-packs.md), and its owner ends it again, with gaps for what the damaged pack held. One with no such pack is left out of lists. Either is erased only by its owner, by retention or with its channel. A damaged clip answers 500, and at first that kept its owner from deleting it (`TestItsOwnerCanDeleteADamagedRecording`).

**Tests.** `TestAChannelIsRecordedPastADamagedPack`, `TestWhatALiveRecordingsDamagedPackHeldBecomesGaps`, `TestARecordingWhoseLastPackIsDamagedBecomesReadyAgain`, `TestARecordingIsContinuedFromItsLastPackThatReads`, `TestADamagedRecordingHidesNoOtherAndIsErasedOnlyWhenDue`.

**Cost.** `recording.ready` may come twice. All of the pack's segments are given up, though most of their bytes may be sound.

## A flipped bit

The first fix noticed only a head that did not decode. A second tester flipped single bits: the sweep erased a recording by a wrong date, private video was served with no token, and a channel recorded nothing more.

A head now begins with a checksum, in a field that the last release skips. `TestNoFlippedBitInAPackChangesItsHead` flips each bit of a pack in turn.
A head that an earlier release wrote has none. There, only a flipped format and a false mark of deletion are noticed.

## Withdrawn video came back

That tester also cut the pack that held a clip's withdrawal. The clip went back to the head before it, and served refuted video. My fix had caused that.
Only a withdrawal or a deletion can follow a ready head, so such a recording is no longer served or listed, until staff put the pack back (`TestADamagedPackBringsNoWithdrawnVideoBack`).

It is still open for a live recording, if the pack is damaged before the next repeats its withdrawal (`TestALiveRecordingsDamagedPackBringsNoWithdrawnVideoBack`, marked as failing). A recorder that goes back should apply the ledger's withdrawals again. That was not tried.

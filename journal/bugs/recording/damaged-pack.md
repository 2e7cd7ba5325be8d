# One damaged pack stopped a channel's recording, listing and erasure

**Found by** a tester, who cut one byte from a ready recording's last pack. The next broadcast made no pack. `recording list`, `delete` and the account's `usage` failed, and deleting the channel erased nothing.

**Cause.** A recording's whole state is the head in its newest pack, and every write, list and deletion began by reading that.

**Fix.** The recording [goes on from its last pack that reads](../../decisions/recording/lost-packs.md), and its owner ends it again, with gaps for what the damaged pack held. One with no such pack is left out of lists. Either is erased only by its owner, by retention or with its channel. A damaged clip answers 500, and at first that kept its owner from deleting it (`TestItsOwnerCanDeleteADamagedRecording`).

**Tests.** `TestAChannelIsRecordedPastADamagedPack`, `TestWhatALiveRecordingsDamagedPackHeldBecomesGaps`, `TestARecordingWhoseLastPackIsDamagedBecomesReadyAgain`, `TestARecordingIsContinuedFromItsLastPackThatReads`, `TestADamagedRecordingHidesNoOtherAndIsErasedOnlyWhenDue`.

**Cost.** `recording.ready` may come twice. All of the pack's segments are given up, though most of their bytes may be sound.

## A flipped bit

The first fix noticed only a head that did not decode. A second tester flipped single bits: the sweep erased a recording by a wrong date, private video was served with no token, and a channel recorded nothing more.

A head now begins with a checksum, in a field that the last release skips. `TestNoFlippedBitInAPackChangesItsHead` flips each bit of a pack in turn.
[A head that an earlier release wrote](old-heads-have-no-checksum.md) has none.

## Withdrawn video came back

That tester also cut the pack that held a clip's withdrawal. The clip went back to the head before it, and served refuted video. My fix had caused that.
Only a withdrawal or a deletion can follow a ready head, so such a recording is no longer served or listed, until staff put the pack back (`TestADamagedPackBringsNoWithdrawnVideoBack`).

A live recording cannot be refused in that way, and [had the same fault](withdrawn-video-comes-back.md).

## An I/O error, and a lost page

A reading of the code found two more kinds of damage.

A bad sector gives EIO, which was taken for an outage. So the channel only spooled, until the disks were full. EIO at one range now counts as damage once it has lasted 30 minutes, with the label readable at each try (`TestAnIOErrorIsDamageOnlyIfItLastsWhileTheStoreWorks`).
At first it was one minute, and a tester saw that a sound pack was then given up within the ten that P11 allows a store. The channel spools meanwhile, and a recorder's restart begins the count again.
To believe it at once would make gaps whenever a network mount times out. To believe any lasting error would give up a whole recording for a wrong file mode.

A full page of the index is written once, near its pack's end. If that pack was cut, every playlist of the recording failed, though all its video was there. Each full page now has a copy beside the packs (`TestAFullPageOutlastsItsPack`).
It costs one more write in 51. The copy is made after its pack and is not retried, so that a slow store takes packs as before. Pages that an earlier release wrote have none.

# Withdrawn video came back in a live recording

Replaced in part by [takedowns in the ledger](../../decisions/recording/takedowns-in-the-ledger.md), which removed the notes on recorders' disks.

**Found by** a reading of the code, after a tester had shown it for [a clip](damaged-pack.md). The fix for damaged packs had caused it.

**Cause.** A recording goes on from its last sound pack. A withdrawal is about earlier video, so that pack has the video and not the withdrawal.

| Option | Why not |
|---|---|
| Refuse the recording, as a ready one is | One damaged pack would again cost a whole broadcast |
| Write each withdrawal in two packs | A live recording's two newest packs lie side by side, and can go together |
| Apply them again when a recorder sees its tip go back | Built first, and it failed its test. The recorder had not yet read the withdrawal's pack as its tip, so nothing went back |
| Rely on the ledger, which feeds one for an hour | The pack may be damaged later |
| **An empty object for each, written before the pack** | Taken. Its name says all, so no damage to contents harms it. It is listed only when a pack is passed over |

A store that comes back older loses those objects too. So recorders also apply a withdrawal to all that they read for as long as the ledger feeds it, and store it once more before they confirm it.

**Tests.** `TestALiveRecordingsDamagedPackBringsNoWithdrawnVideoBack`, `TestWithdrawnVideoStaysOutOfALiveRecordingThatLosesItsNewestPacks`.

**Cost.** One small write for each withdrawn rendition, and a second pass over the channel's clips. The last release passes over the new objects, and erases them with their recording.

## A backup of the store, hours later

One that was made before a verdict, and put back over an hour after it, had the video again. By then only the store knew of the withdrawal.

Each recorder that stores a withdrawal now keeps a note for that recording or clip on its own disk, with a count of what it has withdrawn. A head with less is served without that video, and the withdrawals are stored again.
To apply all of a channel's withdrawals to every head for ever would read each recording's pages at every request. To keep them in the ledger would need a new format, and a restore could lose them.

**Test.** `TestWithdrawnVideoStaysOutOfAStoreThatIsPutBackHoursLater`. On real processes the video stayed out with the notes, and came back once they were deleted.

**Cost.** One small file for each such recording or clip, which is never erased, and a look for it whenever a head is read.

**Still open.** A recorder that has a new disk, or that took the channel over later, has no note. `TestWithdrawnVideoStaysOutThoughTheStoreIsPutBackAndTheRecordersDiskIsNew` is marked.
Such a backup also has the recordings that were deleted since. `TestADeletedRecordingStaysGoneThoughTheStoreIsPutBack` is marked.

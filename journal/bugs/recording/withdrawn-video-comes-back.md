# Withdrawn video came back in a live recording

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
A backup of the store that is put back over an hour after a verdict, and was made before it, has the video again, as it has recordings that were deleted since.

# Timestamps that repair cannot tell from others

**Found by** [the generated streams](pictures-shown-before-their-b-frames.md). Another 600 had a step back near a pause's end, within 0.2 s of the pause's length. None lost a picture or showed one twice, and 7 were out of sync after the next keyframe.

No further fix was built. When its segment is due, each of these streams has a twin that needs the opposite.

| Stream | Its twin | To serve the first would |
|---|---|---|
| The picture pauses, and the clock steps back as far | The sound alone steps back, and the picture runs on | Move the twin's sound for good |
| A pause comes before an upload's last picture | [That picture's time strays](upload-ends-in-stray.md) | Take the time of the next file's pictures |
| An upload's sound is 2 s late | A silent upload | Delay every silent file, or give it a track that it never had |

The first row was a wrong argument: both streams end with the picture held for the step, so they need the same. It was [mostly fixed](tries-at-hidden-steps.md#two-fixes).
For the second, believing the last picture's time was tried again. That passes the marked test, and shows a picture of the twin twice.

**Tests.** `TestAPauseBeforeTheLastPictureOfAnUploadMovesNoPicture` and `TestUploadsWhoseSoundIsSecondsLateBeginWithBothTracks` are marked.

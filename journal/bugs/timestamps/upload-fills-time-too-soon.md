# An upload's end filled time that its next file needed

Found by a model-run trial of generated uploads, whose sound was sent up to 4 s ahead or late. [An earlier review](upload-ends-in-stray.md) had found the first case.

## How it showed

Every file got `200 listed`, and nobody was told.

- Video paused between two files whose sound was sent ahead. The next pictures were shown late, by up to that lead.
- With sound over 2 s ahead and no pause at all, each file's pictures were shown within one millisecond, and the last was then held. Where files were 2 s or longer, that could last for the whole broadcast.
- Sound that was sent late and returned from a mute near a file's end lost up to 20 frames.

## The cause

A file is listed whole before its answer, so its frames do not wait for the other track. The last picture was then held, or silence was added, up to the other track's newest timestamp.
But a track that is sent 3 s behind the other has not paused for its last 3 s. The next file brought frames for time that was taken.

## The fix

The interleaver already knows how far each track has lately come behind the other, and a live stream is filled only up to there. A file's end now keeps to the same bound.
Sound beyond it goes into the last segment, which [ends with a frame that is not kept](upload-sound-ahead.md). That replaces the rule which told a lead from a pause by 0.5 s and 2 s.
A segment whose sound has all gone ahead makes no discontinuity, and a mute whose pictures are still to come is no pause of both tracks.
A file also declares the tracks that it has, as a stream's header does. The first segment had no picture if the sound was 2 s ahead.

At first, any sound that had been listed for a later time counted as having gone ahead. Live video that began before the sound so far then had its last picture held in silence.
`TestChunksAreNeverTakenBackWhateverTheStreamDoes` found that after 1,820 streams, and `TestVideoThatBeginsBeforeTheSoundSoFarHoldsNoPictureForThatSound` keeps it. Only what a file's end has listed early counts now.

| Generated uploads | Streams | Spoilt by `21d8135` | Before the fix | After it |
|---|---|---|---|---|
| Sound up to 4 s ahead or late | 200 | 78 | 43 | 0 |
| The same, with pauses or a mute | 600 | 364 | 188 | 2 |
| Sound up to 1.5 s ahead, with pauses and mutes | 400 | 137 | 14 | 4 |
| One jump of the clock | 400 | 258 | 0 | 0 |

A stream is spoilt if a frame is lost, or any picture is over 40 ms from its sound. None is worse in those ways than before the fix. In each of the six, one to three pictures are misplaced.

## What cannot be told

A pause just before a file's last picture, among B-frames. At 30 frames a second with two frames of delay, a file whose last picture is number 119 has that decoded at 3.83 s, whichever of these is true:

| | Picture 119 is stamped | The next file's keyframe is decoded at | And is shown at |
|---|---|---|---|
| A pause of 1.5 s before picture 119 | 5.47 s | 3.93 s | 5.50 s |
| A display time that strays by 1.5 s | 5.47 s | 3.93 s | 4.00 s |

The first files are the same, sound included, since the keyframe is decoded before the pause begins. Believing the stamp costs the second stream 1.5 s of pictures. Doubting it shows one picture of the first too soon, so it is doubted.
`TestAPauseBeforeTheLastPictureOfAnUploadMovesNoPicture` stays marked as failing.

## On a network

Files of 2 and of 2.8 s were uploaded in real time for 40 s, and watched in Chromium. Each run had 1,200 pictures.

| The sound | Pictures not at their time, before | After | Pictures that the browser decoded, after |
|---|---|---|---|
| 3 s ahead | 788 and 1,075 | 0 | All |
| 1 s late | Not run | 0 | All |
| 2 s late | Not run | 0 | 847 and 913 |
| 3 s late | 0 | 0 | 834 and 147, about as before |

Late sound is still open. Every frame is listed, but a picture's sound is listed that much after it, so a player at its usual delay runs dry and jumps. Holding pictures for their sound would mean that 200 did not list the file.
And a first file with no sound does not say which format a silence should have, so a discontinuity follows it. `TestUploadsWhoseSoundIsSecondsLateBeginWithBothTracks` is marked as failing. A longer delay in the player was not tried.

A later attempt guessed the format, and began such a stream with three frames of silence. The discontinuity went where the sound was 2 or 3 s late, but the silence then filled the time of the sound to come: 89 of 466 frames were lost, and 131 of 419.
At 4 s, half were lost and there were two discontinuities. No design avoids the stall: a file's pictures are listed before the next file, which has their sound, is sent.

## Tests

`TestUploadsWhoseSoundIsSecondsAheadOrLateKeepTheirTimes` and `TestAPauseBetweenUploadsWhoseSoundIsSentAheadMovesNoPicture`, in `internal/ingest/segmenter`. `TestUploadsWhoseSoundIsThreeSecondsAheadPlay`, in `internal/ingest`, decodes such uploads.

## Cost

A segment can have no sound of its own, where earlier ones have had it. Sound that is over a second late can still make a discontinuity, at the start or in a pause, as it did before.

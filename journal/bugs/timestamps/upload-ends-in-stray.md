# A stray timestamp at an upload's end lost seconds of the stream

Found by a model-run test of clients.

## How it showed

The last frame of sound in a file was stamped 3 s ahead. Every upload got `200 listed`, and 93 of 600 pictures and 139 of 939 frames of sound were never listed. A last picture that strayed made discontinuities.
A real leap of the clock lost up to 11 pictures, if the sound was sent ahead and its leap ended a file.

## The cause

An upload is listed whole before it is answered, so its last frames are judged without those that follow. A step forward was then believed, and listed up to that time. The next files came for time that was taken.

## The fix

At a file's end, a step that is unproven is taken for a stray, unless the other track bears it out or shows that this one paused. That guess is safe: if the step is real, the next file shows it again, and it is taken there.
A display time that strays alone is treated likewise. Where the sound's leap is proven and the pictures' is in the next file, those come late, and are [no longer dropped](jumps-in-pauses.md).

## What the fix caused

A model-run review suspected that a real pause at a file's end could now misplace a picture. It could. 1,500 uploads had a pause of 0.3 to 4 s in a file's last ten pictures. None lost a frame, and 97 misplaced some.

- In 3, a step of the decoding times was taken for a stray, though earlier display times had announced it. Such a step is now believed.
- In 85, video with B-frames paused just before the file's last picture. That picture is shown when the pause begins, and not when it ends. Before the fix it kept its time, and 30 of these had one or two discontinuities.
  No rule can get both this and the stray right. The two files were compared, and have the same frames and timestamps. Only the next file differs, and this one must be listed before that comes.
  Believing up to a second more was tried. A stray of 1 s then lost a picture, so the guess that loses nothing stays.
- In 9, which the fix did not cause, the pause fell between two files whose sound was sent ahead. The last picture is held to the end of that sound, so the next file's first pictures are shown up to that much late. That was [fixed later](upload-fills-time-too-soon.md).

## Tests

`TestAStrayAtTheEndOfAnUploadCostsNothing` and `TestAJumpNearTheEndOfAnUploadLosesNothing`, in `internal/ingest/segmenter`, with `TestAPauseThatBFramesAnnounceNearTheEndOfAnUploadMovesNoPicture`.
`TestAPauseBeforeTheLastPictureOfAnUploadMovesNoPicture` is marked as failing.

## Cost

When the clock really jumps in a file's last 0.2 s of pictures or 0.75 s of sound, those frames keep the old clock's times.
A stream with one track has nothing to compare with, so a last frame that strays ahead by under 8 s is believed, and costs a discontinuity.

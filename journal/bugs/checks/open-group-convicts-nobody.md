# An open group of H.264 with zeros convicted nobody

**Found by** a model-run test of [the fix for sources with zeros](sound-sources-convict-nobody.md).

**How it showed.** A sound source that began at an open group's keyframe, and had a pixel of Y = U = V = 0, was in doubt. A cheat kept its bond on it.

**Cause.** To tell a sound zero from a hole, the search fills the decoder's buffers and dyes them. It filled them by repeating the source, and an H.264 decoder drops the repeats of an open group, since their order counts go back.

**Fix.** For all H.264, the buffers are filled with grey pictures that Tombola writes itself, in the source's own sequence. They are numbered as the frames that lead up to the source's keyframe, so the decoder sees one unbroken stream.
The recipe did not change. If a decoder dislikes those pictures, the source is in doubt, so a mistake in them can only let a cheat off. A buffer that missed the dye is grey, and shows a hole too.

| What was tried first | Why it failed |
|---|---|
| IDR pictures, numbered just before the keyframe | The decoder makes up the frames before such a number, and then complains of too many references |
| IDR pictures numbered 0 | Open groups still came out otherwise than in a fresh decoder. The likely reason is the frames that it makes up between the two |
| Grey pictures without a recovery point | Without B-frames, the decoder calls them corrupt. No test had zeros in such a track from x264, and only the trial below showed it |

The trial had 12 settings of x264: 1 to 16 references, each kind of pyramid, temporal prediction, CAVLC, MBAFF, grey, lossless, 10-bit 4:4:4, no B-frames, and only keyframes. Each gave 8 sources, whose lower half was zero.
On both ffmpeg 5.1.9 and 9.0.2, none of the 96 was in doubt, and all of 384 copies with a hole were.

**Tests.** In `internal/worker/engine`: `TestASoundOpenGroupOfH264WithPixelsOfZeroIsNotInDoubt`, `TestAnyOpenGroupOfH264IsInDoubtOnlyWithAHole` and `TestFieldsOfZerosAreInDoubtOnlyWithAHole`.

**Cost.** A dispute over such a source takes one more decode, as any other with zeros does.

# A jump of the clock was judged before its measure had come

Replaced by [repair that moves time](../../decisions/ingest/repair-moves-time.md).

Found by model-run comparisons of generated streams. They were what [an earlier fix](jumps-in-pauses.md) had left.

## How it showed

A jump as a short pause ended, or before a stream's first sound had come, lost up to 6 s of sound. A step back while both tracks paused bunched seconds of pictures, and lost sound. A leap in a pause among B-frames lost one to three pictures.

## The cause

The video's step is the jump plus its own pause. Each fault came from acting on that step while what could measure it had not been heard, or was ignored.

| What could measure it | What happened | The fix |
|---|---|---|
| The sound, which has no holes | The video judged after 0.2 s, and late or first sound had not reached the jump. It then overlapped, and was dropped | The video waits until the sound has come to its step, for at most 1.2 s |
| Arrival | A pause under 0.5 s was not counted, and one as long as the step back left no step at all | Any pause counts. Where the video came later than its timestamps show, it takes the sound's offset, and no sound is dropped |
| The B-frames that were decoded before the pause | A step that ended long before the time which they announced was taken for a shorter pause | It is a step back |
| The video's return | Those pictures were listed at their announced time, though a leap had come and their other B-frames had not | They are put off until the video returns. This replaces moving them to the end of a leap |

A smaller cause showed in the same streams: B-frames that a leap had put out of order were spread over the whole pause.

## Figures

Real x264 and x265 video, with sound in messages of 1 to 16 frames, from 0.3 s ahead to 0.5 s late. A stream is spoilt if a frame is lost, or if sound is over 40 ms out from the keyframe that comes a second after a jump.
These streams are not those of the earlier entries, and have more short pauses. The fixes were fitted to two sets of seeds, and these figures are from a third.

| The streams have | Streams | Spoilt by `21d8135` | Before | After | Of those, worse in some way than before | And than in `21d8135` |
|---|---|---|---|---|---|---|
| Pauses, mutes and clumps, and no jump | 600 | 106 | 0 | 0 | 0 | 0 |
| One jump, and clumps | 400 | 256 | 0 | 0 | 0 | 0 |
| Pauses, mutes and clumps, and one or two jumps | 2,000 | 1,543 | 56 | 26 | 2 | 19 |
| A jump within 0.7 s of the end of a pause or a mute | 800 | 563 | 19 | 14 | 4 | 6 |
| A jump in a long pause | 400 | 297 | 13 | 1 | 0 | 1 |
| A jump while both tracks pause | 400 | 312 | 29 | 13 | 2 | 8 |
| One or two jumps in the first second | 400 | 301 | 39 | 8 | 1 | 7 |
| Three jumps within a second | 400 | 336 | 19 | 19 | 4 | 18 |

"Worse in some way" means more pictures lost, more sound lost, or more pictures out of sync, even if the others are fewer.

## What went wrong on the way

- Giving the video the sound's offset after any step back of the sound lost least. But a relay that stamps by the wall clock would then add a discontinuity, and lengthen the playlist, at every such step. So it takes arrival's word.
- Taking every step that undercuts an announced pause for a jump lost sound where a mute had hidden the same step. It is no jump if the sound is there too.
- Pictures that were put off first kept their distances. One that had been spread over the pause then pushed the rest seconds ahead, and all until then were shown some frames off.
- Arrival first replaced the older sign of a hidden step, a hole that ends near it. The second set of seeds showed that each finds some that the other misses.
- Once the video waited for the sound, it left room for an overlap of 32 ms where two files had been joined, which moved every later cut. An overlap that small is nudged, as it was.
- Video that took back its own hole waited for the sound to reach the time that it had wrongly claimed, and was out of sync past a keyframe. The property test found that after 1,211 streams.
  Video that has lately moved alone does not wait. Since then 12,000 of that test's streams have passed. Of 20,000 more with half of their faults in the first 3 s, one failed, as it did before these fixes: a stray and two jumps within 0.7 s.
- I first counted a held picture as shown twice, where the video returned within 0.5 s of it. That is no loss.

## What is left

Most of the rest are of four kinds, and each has a test that is marked as failing.

- A step back in the last moments of a mute, or as clumped sound returns: `TestAStepBackAsAMuteEndsLosesNoSound`. The sound returns before the video has shown the step, and is then the same as sound that returns a second late.
  Making all such sound wait [spoilt more streams than it saved](sound-takes-back-its-hole.md).
- A leap before late sound has returned from a mute: `TestALeapSoonAfterAMuteLosesNoLateSound`. Silence covers up to that lateness of the sound. Not counting the leap as time waited cured it.
  But until the sound comes, the stream is the same as a muted screen that changes now and then, whose pictures would have waited for several changes. So that was taken out again.
- Several jumps within a second: `TestAfterThreeJumpsWithinASecondTheSoundIsInSync`. The sound has one timestamp for each message, so it may see a stray where the video sees a leap and a step back. The waiting helped some and harmed as many.
- A jump within a stream's first two or three frames: `TestAStepBackAfterTheFirstFrameLosesNoSound`. One track takes its first frame for a stray, and the other has no pace to judge by.

## Tests

In `internal/ingest/segmenter`: `TestAJumpAsAShortPauseEndsLosesNoSound`, `TestAJumpBeforeTheFirstSoundHasComeLosesNoSound`, `TestAStepBackAsLongAsItsPauseLosesNoSound`, `TestAStepBackWhileBothTracksPauseLosesNoSound`,
`TestVideoThatTakesBackItsOwnHoleDoesNotWaitForTheSound` and `TestAShortLeapInAPauseAmongBFramesLosesNoPicture`.

## Cost

At a jump, the video waits for as long as the sound is late, and at most 1.2 s. A step back that a pause hid now makes a discontinuity, where it dropped sound. Steady streams wait for nothing new.

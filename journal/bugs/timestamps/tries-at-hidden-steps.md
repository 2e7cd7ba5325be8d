# Five tries at a step back that a pause hides

**Found by** [generated streams](streams-that-look-like-others.md). Those that stay out of sync were then traced. In most, the pause is too short to count as one, and the sound comes in messages of 341 ms. So the sound's step waits its full 750 ms for a video step that never comes.

Each try ran on the same 1,000 streams. The table counts those that were spoilt, of 300 of a kind. No try changed the 300 plain steps, of which none is spoilt, or the 100 or so leaps, of which 3 get a second discontinuity.

| Try | A pause of 0.3 to 0.6 s hides the step | A step late in a pause of up to 3.5 s |
|---|---|---|
| None | 13 | 7 |
| Offsets may differ for 0.2 s, and not 0.5 | 13 | 7 |
| The video follows a small step of the sound at once | 13 | 7 |
| Any 0.2 s of sound alone counts as a hole in the video | 1 | 16 |
| The same, once in 2.5 s | 6 | 7 |
| [The same, but never in place of a hole that is sure](tries-at-hidden-steps.patch) | 3 | 7 |

The last spoilt no stream that was whole before, nor any of 1,500 more with clumps and mutes. It does not cure `TestSoundIsInSyncSoonAfterAStepBackThatAPauseHides`.

## Two fixes

All five changed when the sound's step is believed. But the pictures had gone on meanwhile, and could follow only from then.
So video that runs on evenly now waits while a short step back of the sound is in doubt. The pictures that wait show that it has no step of its own, and it follows from the first of them.
Of 600 other streams with a hidden step of up to 1.6 s, 16 were out of sync, and 4 are. Waiting alone left 5, and did not cure the test. Holding a picture that came after a clump of sound spoilt a stream, so that one passes.
**The cost** is that such pictures are sent on up to 1 s later, once. The test is `TestSoundIsInSyncSoonAfterAStepBackThatAPauseHides`.

The second discontinuity came from B-frames that announced a pause's end, just before the clock leapt past that time. They were put off only once the sound had proved the pause, and else made a segment of their own.
They are now put off whenever the leap passes them by 0.5 s. Of 1,000 streams with mutes, or leaps near a pause or a mute, 2 had an extra discontinuity, and none has.
The tests are `TestALeapAsAPauseBeginsMakesOneDiscontinuity` and `TestALeapEarlyInAPauseMakesOneDiscontinuity`.

**Still open,** each marked as failing: `TestSoundIsInSyncSoonAfterALongStepBackThatBFramesHide`, `TestSoundIsInSyncSoonAfterAStepBackLateInALongPause`, `TestAStepBackLateInALongPauseShowsNoPictureTwice`, and `TestUploadsWhoseSoundIsSecondsLateBeginWithBothTracks`, which has [its own failed try](upload-fills-time-too-soon.md#on-a-network).

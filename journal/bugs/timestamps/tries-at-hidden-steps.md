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

**Still open,** each marked as failing: `TestSoundIsInSyncSoonAfterAStepBackLateInALongPause`, `TestAStepBackLateInALongPauseShowsNoPictureTwice`, `TestALeapEarlyInAPauseMakesOneDiscontinuity`, and `TestUploadsWhoseSoundIsSecondsLateBeginWithBothTracks`, which has [its own failed try](upload-fills-time-too-soon.md#on-a-network).

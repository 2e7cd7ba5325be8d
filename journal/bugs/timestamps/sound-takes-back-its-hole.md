# Sound that took back its own hole was lost past the next keyframe

Found by a model-run review of [the fix for jumps in pauses](jumps-in-pauses.md), with seed 11917444841750911405 of `TestFromTheKeyframeAfterAnyFaultOfTheClockAllPlaysOnceAndInSync`.

## How it showed

Sound in messages of 16 frames ran 481 ms ahead for 3.7 s, and came back. The overlap was dropped 0.7 s too late, after the next keyframe.

That fix had also widened the test's excuse at a stream's start, from 1 s to 1.5 s. It is 1 s again. Of 4,000 streams with a first fault between those times, three failed once the first cause below was gone, and one of 4,000 more.
All four had messages of 16 frames. The start had nothing to do with their causes: the wider excuse had only hidden them.

## The causes

| What happened | The fix |
|---|---|
| The 0.3 s that a message takes to fill counted as a pause. The hole was then no move of the clock, so the step back did not take it back, and the video was given time to follow | That time is taken off, here and in the guess at an upload's end |
| After taking back a hole of over 1.2 s, the sound kept its own offset until arrival showed it nearer to the video's. Long messages blur that | A track that takes back its own hole has returned, whatever arrival says |
| The first message after a mute or a leap strayed ahead, and was believed. The rest then seemed to step back | Sound that returns waits for its next message. If that goes back to where the hole should end, the first is moved there |
| A mute hid a step back, and its end was believed while the video was still proving that step | It waits for the video's verdict |

The last was found with 1,200 generated streams that jump within 1.5 s of the end of a mute or a short pause. 38 were spoilt before these fixes and 31 are now, all among those 38.

## What went wrong on the way

- While sound waited for its next clump, the video jumped, and the mute's end was taken for the sound's part in that. If the wait runs out, the first verdict now stands.
- Every mute that seemed shorter than it was first had to wait for 0.75 s. Clumps make most seem so, and 13 more streams were spoilt. It now waits only if the video is in doubt.

## What is left

In the 31, the clock jumps at about the end of a short pause, or a track comes in clumps, or the mute is about as long as the step back. Most lose some sound.
`TestAJumpAsAShortPauseEndsLosesNoSound` shows one. [A later fix](jump-is-judged-too-soon.md) took it up.

## Tests

`TestSoundInLongMessagesThatTakesBackItsOwnHoleIsInSyncAtOnce`, and two more cases in `TestMixturesOfPausesClumpsMutesAndJumpsLoseNothing`, in `internal/ingest/segmenter`.

## Cost

Sound that returns from a mute waits for one more message, and for no more than 0.75 s of its own frames.

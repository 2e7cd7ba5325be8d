# Sound stayed 0.5 to 3 s out of sync

Replaced in part by [repair that moves time](../../decisions/ingest/repair-moves-time.md).

Found by a model-run test of odd inputs.

## How it showed

Three inputs left the sound out of sync until the broadcast ended, and nobody was told: a switch to a backup encoder between keyframes, one picture stamped half a second early,
and each stall of a camera that ffmpeg relays with `-use_wallclock_as_timestamps`. So did video that came 4 s late once, which the new tests found.

## The cause

Five places each judged whether a timestamp had jumped: the pacer at 1 s, the retimer at 3 s, the interleaver, the mute and the timeline, the last at 0.2 s. The timeline kept an offset for the audio.
It added to it at each jump of the video, by an amount that frames dropped earlier made wrong, and cleared it only when the audio jumped too. A stray that was too small for the pacer was a jump for the timeline, and its return was not.

## The fix

A clock stands before every other stage, and `jump.go` is the only place that judges. Each track has an offset to one timeline, and a segment takes the video's off again, so it has the sender's timestamps.

| The timestamps | The verdict |
|---|---|
| Leave their pace, overlap, and come at least half of the way back | Strays. They are restamped. A relay's backlog is mended so, in halves |
| Have a display time alone that contradicts the order counts | A stray too. It gets a time between its neighbours |
| Step forward, by less than the other track could catch up with | A hole. No offset changes. If both tracks have it for over a second, it is a discontinuity |
| Step back 0.2 s, or further forward | A jump. The second track to jump takes the first one's offset, and does not work out its own |

Half a second after a jump that only one track made, the audio takes the video's offset anyway. The offsets stay apart only while the sender's own timestamps are: one track alone has moved by over a second, and away from the other.
That is tested again at every frame of sound.

## What went wrong on the way

- The first version gave a leap of 1 to 4 s an offset too, once the other track had shown whether it leapt. Thousands of generated streams without a fault were played through it and through the old code.
  With clumps, mutes and pauses together it put valid streams out of sync for seconds. Arrival cannot tell a leap from a hole, and a hole needs no offset.
- A rate that rises after a slow frame looks like a stray that comes back. So a stray must have frames that overlap or are bunched.
- While a track's frames were in doubt, the interleaver took it to have paused, and covered them.
- With B-frames, a pause shows in the display times two frames before the decoding times. Taking the second for a jump put 11 s of frames behind one picture.
- Dropping all sound that overlaps after a jump lost a frame or two wherever two files had been joined. Up to a frame and 30 ms is now nudged instead.

## What cannot be told

A fault in a track's first second, or one that meets a stall or a detour of one track, can look like a step of one track. The sound is then right again after up to twice the fault's size and a second, and not at the next keyframe.
Sound that claims a time 1 to 5 s ahead for over 0.75 s is believed, so it is wrong for that much longer after it has come back.
When video alone comes back from a detour, the sound that passes in the 0.2 s which that takes to prove, and any that leads it, is still wrong. The property test allows exactly these three.
It first allowed the longer time for any two faults within 2 s. Jumps, strays and mutes that meet now get none: see [jumps in pauses](jumps-in-pauses.md).

## Tests

In `internal/ingest/segmenter`, on real x264 and x265 streams: `TestFromTheKeyframeAfterAnyFaultOfTheClockAllPlaysOnceAndInSync`, `TestAStrayOrAStallCostsNothingAndAJumpOneDiscontinuity`,
`TestAPictureWithOneOfItsTwoTimesAstrayCostsNoneAndNoDiscontinuity`, `TestASwitchBetweenKeyframesToAFeedOnAnotherClockEndsInSync`, `TestAStepBackOfOneTrackAloneIsBelievedUnlessItLeavesTheOthersClock`, `TestATrackThatGoesOnFarBehindIsMovedToTheOther` and `TestAfterVideoThatCameTooLateTheSoundIsInSync`.

## Cost

A picture that is over a frame out of step waits for the next, or for 0.2 s of them if it is further out than that. Sound waits for up to 0.75 s. Steady streams wait for nothing but their second frame.
Sound that alone steps back for good by up to a second loses that much, where it used to be kept and out of sync. Video that alone leaps by under 8 s is now believed, as ffmpeg believes it. The CPU was not measured.

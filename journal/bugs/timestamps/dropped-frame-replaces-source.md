# One dropped frame replaced `source` for 8 s

**Found by** a platform's engineer, with 60 fps and a keyframe every 120 frames. The channel's health blamed the encoder's GOPs, and the index left `source` out.

**Cause.** An encoder counts frames, so a dropped one makes a GOP last 2.017 s. The segmenter cut at 2.000 s, one frame before the keyframe, and so the next segment needed pre-roll.
It found its way back only after two intervals in a row were alike again. A looped file does the same, because its sound is a little longer than its video.

There were three more faults of the kind. The next target was counted from the end of the last frame, and not from the keyframe after a hole. An IDR picture after a hole was taken for an open GOP's.
And a keyframe that came one frame early was passed over.

**Fix.** `segmenter/keyframes.go`. While keyframes have a rhythm, a segment waits for the one that is due, up to 2.4 s, and ends at the last one in reach. The rhythm is the median of three intervals, so one odd GOP does not change it.
Before there is a rhythm, a segment waits only as long as the frames that it lacks. A segment with evenly spaced frames still ends at its own last frame, so a healthy stream waits no longer.

| Real ffmpeg, 25 s. Substitutes, of 12 or 13 segments | Before, RTMP | Before, SRT | After, both |
|---|---|---|---|
| One dropped frame | 4 | 3 | 0 |
| A loop of 10 s, with 15 ms more sound | 2 | 0 | 0 |
| With 40 ms more | 6 | 3 | 0 |

**A wrong guess.** Aiming better is not enough: the target is set when a segment begins, and the drop comes later. Counting frames to predict the keyframe would fail for encoders that place keyframes by the clock.

**Tests.** `TestSegmentsFollowKeyframesThatDroppedFramesHaveDelayed`, `TestSegmentsFollowTheKeyframesOfALoopedFile` and `TestSegmentsFollowAKeyframeThatComesAFrameEarly`. Each fails without the fix.

**What is left.** A GOP that drops stretch past 2.4 s cannot be one segment, and neither can one that a scene cut has restarted. The segment after it has a substitute.

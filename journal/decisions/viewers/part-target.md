# One part target for a broadcast

**Problem.** `PART-TARGET` was the longest recent part of any rendition, rounded up. HLS lets it never change, and wants each part to last from 85% of it to all of it. [Both rules were broken](../../bugs/viewers/part-target-changed-on-air.md).

Three wishes conflict when frames are dropped where a part ends: a fixed target, parts that fit it, and [true durations](low-latency-playlists.md#durations-must-be-true), which Shaka Player needs.

| Option | Why not |
|---|---|
| Cut parts to fit | Workers, referees and gateways all cut by one rule, so it would be a new engine. And no cut fits a hole that is longer than the target |
| Keep the highest target so far, in the ledger | It still changes once, and one hole of 8 frames leaves every later part under 85% |
| One long target for all | At 0.4 s every part at 30 frames a second is too short |
| A fixed target, and true durations | Parts then exceed it, which is as much a breach as the change was |
| Each playlist takes its target from the shortest recent first part, and bends durations to fit | Built first, and wrong. The upgrade test found 768 reads that disagreed on a part's duration, between old gateways and new. Two new ones could disagree too, since the target depended on what else was in view |
| **The gateway that seals a part fits its duration, by the signed frame rate** | Taken. The ledger has that figure, so every release prints the same, and no version is needed. A steady stream's durations are still true |

The target is 0.36 s, and not 0.334, because that suits 24, 25, 30, 50 and 60 frames a second alike. So it also holds when an encoder returns at another of those, and it leaves 27 ms for jitter before a duration is bent.
Rates under 5 a second, and B-frames that the builtin engine copies, keep their true durations, and a target that covers the longest recent part. Dropped frames can still change that.

The audio rendition's last part takes the rest of its segment, which had raised everyone's target to 0.4. HLS lets renditions differ in target, so it has its own. Its parts are all marked `INDEPENDENT`, which they are, and which frees them from the 85%.

**Rates from 5 to 23** were at first left alone, and one dropped frame at 15 a second changed the target. Now no part is declared longer than a steady stream's longest at that rate.
The signed rate is a mean of 64 frames, so drops lower it: 15 becomes 13, whose parts would last 385 ms. So the rates from 11 that no camera has are fitted to the usual target, at the price of true durations for a stream that really has one.
A test that drops each frame in turn also found that at 60 a second, a first part of 350 ms was taken for 20 a second, which has a target of its own.

**What stays.** An encoder that returns at 10 frames a second, after 30, changes the target: `TestThePartTargetHoldsWhenAnEncoderReturnsAtALowRate` is marked. Its parts of 400 ms fit no target that suited 333. At 10 frames a second, parts have 4, 3 and 3 frames, and no target fits both lengths. To declare them longer would spoil every segment in Shaka, so they stay true and short. `TestPartsFitTheirTargetAtTenFramesASecond` is marked.
Both follow from the cut, which is at thirds of a second whatever the rate. 300 is 75% of 400, so true durations and the 85% cannot both be had until a new engine cuts by frames.

**One target for all was then tried.** A proxy declared 0.36 s, and fitted every part to it. That would cure the rates under 11, the change of target, and B-frames at once. These are the frames that each player decoded in 20 s, in one run on the builtin engine.

| | Sent | Shaka, true durations | Shaka, fitted | hls.js, either |
|---|---|---|---|---|
| 10 frames a second | 200 | 166 | 0 | 200 |
| 30, with B-frames | 600 | 601 | 90 | 600 |

A playlist that obeys the standard would thus stop a player that now plays, and helps none that was tried. Shaka's 166 was on busy cores, and was not traced.
`TestThePartTargetHoldsThoughAFrameIsDroppedAtFourASecond` and `TestThePartTargetHoldsThoughFramesAreDroppedAmongCopiedBFrames` are marked too.

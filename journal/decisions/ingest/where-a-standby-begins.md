# A standby begins a second before the channel's video ends

**The problem.** Of 72 failovers between real ffmpeg encoders, 9 lost frames: 5.4 to 7.7 s after each dead uploader, and 6 frames after a frozen relay. Another 40 showed over 2 s twice, up to 6.2 s.
The promise is no lost frame, and at most 2 s twice. An earlier entry had argued that the uploader's loss could not be fixed.

## What stood in the way

| Cause | What it cost |
|---|---|
| A standby went on air with whole segments | Up to 2 s more were repeated. And its first segment might end just after the primary's last frame, so it had to start within 5 s of that |
| It knew only when the primary was last heard | A relay's process holds 2 s uncut, and a stall ends a segment 2.5 s late. So it took every spare |
| An uploader could be 10 s late, since it could not return | By then the standby's copy was past its 6 s |

The 6 s count from a segment's *last* byte. So a segment that is cut to begin at the right frame and to last 2.4 s can be listed about 2 s later than the worst whole one. That is enough for a file that is 3 s late.
The old argument was right that a dead uploader looks like a late one. It was wrong to conclude that the late one must keep the channel: a stream that is silent for 3 s does not.

## The design

1. Each segment is dated by when its frames were *due*: the earliest that any frame's arrival implies, so that a burst's start is dated by its end. The process on air reports that for its last cut. The leader gives it for uploads and pushes, with the last six segments' lengths.
2. The standby takes the earliest end that any of those implies, which sees through a backlog. Only ages cross machines, so no clock need be right.
3. It cuts its spares anew from 1 s before that. After a relay it takes 0.75 s more, and a relay takes 0.25 s less. If the first would be over 3 s old, it is made as long as it can be. What is still too old becomes [gaps](../../bugs/ingest/failover-in-an-outage-makes-no-gaps.md).
4. An uploader whose files have all come within 4.5 s of each other has failed after 5 s. If it was only late, it is a standby, and returns after 20 s.

| Way to begin in mid-segment | Verdict |
|---|---|
| Keep raw frames, and replay them into a new segmenter | Not built. That would lack parameter sets that were sent once, and the picture of a paused video |
| Feed the segmenter 8 s late | Not built. Previews, key checks, the idle limit and dates would all run late |
| Start a spare's 6 s at the switch | Not built. It is [the bug](../../bugs/ingest/spares-listed-late.md) that breaks the promise of a gap |
| **Parse the whole spares, and write them again** | Chosen. It is a pure function, and where the frames are odd it leaves a segment whole |

## Results

The simulation now demands no lost frame, at most 2 s twice and every deadline, for each pair of senders. The table has real encoders with one camera, and the ffmpeg engine. Each figure is the worst, of 72 failovers before and 72 now.

| The primary | Lost before | Twice before | Lost now | Twice now |
|---|---|---|---|---|
| RTMP, SRT, a publisher or a pipe | 0 | 5.6 s | 0 | 1.3 s |
| An uploader | 7.7 s | 4.2 s | 0 | 1.2 s |
| A relay | 0.2 s | 6.2 s | 0 | 1.6 s |

**Wrong guesses.** The frozen relay was thought to have lagged. In fact [its last burst was never listed](../../bugs/ingest/frozen-relay-loses-its-last-burst.md).
The primary's reported silence was first kept as a bound, and repeated 3.7 s: a relay that crashes just after a burst still reports the break before it. Judging an uploader only by its files' lengths replaced a healthy one that sent four at a time. Four spares were too few for a burst of 10 s, and lost up to 1.2 s.

## What cannot have both

In each row, the two histories bring every node the same bytes at the same times, until it is too late. The first had a marked test, and now has [a bound](what-a-failover-must-lose.md).

| History | Its twin | Tried |
|---|---|---|
| A relay that is 4 s behind its standby fails, and 2.2 s are lost. `TestAFailoverFromASilentRelayThatLagsLosesNoVideo` | One with no delay, whose camera saw all 4 s later. Two encoders share no timestamp, and no gateway decodes | An overlap of 4.25 s repeated 4.3 s of the twin. It still lost 0.7 s, which was past its deadline |
| An uploader of 8 s files dies. The standby must start within 7.4 s of its last file. `TestAFailoverFromADeadUploaderOfLongFilesLosesNoVideo` | A healthy one, whose next file is not yet due | Giving every uploader 5 s replaced healthy ones in all 8 stories. Files of 4.5 to 7 s would leave a moment for lateness; that was not tried |
| A relay with bursts of 6 s dies beside another. `TestAFailoverBetweenRelaysWithLongBurstsLosesNoVideo` | One that has just missed its source's segment, and asks again 3 s later | Allowing a burst to be only 1 s late cut the stories that failed from 18 of 20 to 0, and replaced the twin in 20 of 20. Real relays can be a burst apart, so each such switch could lose video with no fault at all |
| A primary connects 0.3 s after the last long burst of a relay that has died. Its first frame is lost unless it starts within 7.4 s. `TestAPrimaryThatComesJustAfterADeadRelaysLongBurstIsListedFromItsFirstFrame` | The relay lives, and only its next burst has the video up to that frame | Starting after 6 s lost up to 4 s of the twin, with bursts of 10 s. The primary now waits, since the twin has no fault, and the other has a hole anyway |

## Costs

- Up to three segments of a switch begin between keyframes. Workers decode their pre-roll, and `source` lists its substitute for them.
- The builtin engine decodes nothing, so a broadcast that begins between keyframes plays only from the next. That was first accepted, since four stock players went on in four runs. Then hls.js stopped for good in a full test run.
  Gateways now say when that is the engine, and a standby then begins with a whole segment, from 0.25 s before the end: `TestWithTheBuiltinEngineASwitchBeginsAtAKeyframe`. That can repeat 2.25 s, or 3 s after a relay, and the segment can be too old after a dead uploader. `TestWithTheBuiltinEngineASwitchRepeatsAtMostTwoSeconds` is marked.
- A first segment can be as short as 0.2 s. A switch copies the spares twice.
- A relay that is 2 to 4 s behind used to lose nothing when it crashed, by luck of the 6 s that were repeated. It now loses the excess over 1.75 s.
- An uploader's first long file, after short ones, costs two discontinuities, and its files get 503 for 20 s. They were first refused at once, which [lost video if the backup then failed](../../bugs/ingest/replaced-uploader-loses-video.md).
- Reports have two more fields, and statuses six. None is logged. Beside the last release, a standby goes by the primary's silence.

# Two in five of a browser's segments began with no keyframe

**Found by** [the long runs of WHIP](../../decisions/ingest/whip.md), which guessed at the cause. Such a segment repeats frames for its workers, and cannot be the `source` rendition.

**Cause.** A log of Chromium's keyframes bore the guess out. Those that were asked for came within a frame of the 2 s grid. But each change of scene brought another, so the intervals ran 2, 0.6, 1.4, 2. The segmenter follows keyframes only while the last two intervals are alike. Otherwise it cuts at 2 s, and once a keyframe had come a frame late, nothing led it back.

| Option | Judgement |
|---|---|
| The receiver marks the keyframes that it asked for | An encoder that ignores requests, and has its own 2 s, would have none |
| Count no keyframe within 1.9 s of the last | One that is late hides the next |
| Look for keyframes 2 s apart in every stream | It would change the cuts of encoders whose count begins anew at a scene |
| **Look for them where the sender is asked** | Chosen. If there are none, the old rule holds |

**Fix.** A keyframe that comes 2 s after another gives the beat. A segment waits for the next beat's keyframe, and ends at any from 300 ms before it.

| Segments that repeat frames | Before | After |
|---|---|---|
| Chromium at 360p, with a flash every 4 s, for 200 s side by side | 33 of 100 | 0 of 100 |
| The test: a new scene every 97, 121 or 200 frames | 257, 254 and 153 of 300 | 1 of 300 each |

**Cost.** A segment whose keyframe does not come lasts 2.4 s.

**Not mended.** One long run had taken 2.83 s from the camera to the player. A run of 3 minutes on nine cores, with a load of up to 150 on the machine's 32, took 4.83 s and had a gap. In another such run, health showed segments that had come within 40 ms of their time, and then waited 1.2 to 3.6 s for workers. That points to a lack of CPU and not to WHIP, but it has not been repeated on a quiet machine.

**Test.** `TestSegmentsFollowKeyframesThatAreAskedForAmongOthers`.

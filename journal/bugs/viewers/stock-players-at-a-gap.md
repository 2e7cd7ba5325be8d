# Chromium's own player died if it joined just after a late segment

**Found by** `TestStockPlayersCrossAGap`, which failed once in CI, and left no output. It was then run with a log of each player's requests, while all its processes were frozen for 1 s about every 8 s.

| Runs | Failed | Who |
|---|---|---|
| 10, with no freezes | 0 | |
| 24 | 3 | Chromium once, as it joined. Shaka twice, at the gap |
| 24, of `6ed46092` | 1 | Shaka, at the gap |

I had suspected the grouped audio, since Shaka's buffer ended 0.23 s short of each segment. That is seven pictures which the browser's parser holds back, and nothing of ours.

## Chromium

**Cause.** As it starts, it reloads once, and needs that to list a new segment. So its playlists wait for one, except for 3 s after a burst, when one more would make over three. Any two segments that were listed within 1 s counted as a burst. So one that was just over 1 s late, as a broadcast's first can be, failed whoever joined next. The last release has it too.

**Fix.** A burst now takes three segments. With two, the late one was at most 3 s late, so every request was held until it came, and the next reload brings at most three.

**Test.** `TestChromiumWaitsThoughASegmentWasLatelyLate`.

**What stays.** A change of quality waits 2 s too. If that comes before the first picture, and one segment is then left to fetch, Chromium drops it, and dies of the hole. That was seen in 1 of 16 runs whose gateway was paused at the start.
A browser that is so short of CPU that it reloads only every 7 s meets the known limit of three segments.

## Shaka

At a gap it sets its rendition aside for 1 s, and tries the others. It then fetches the segment after the gap from two to four of them. Now and then the browser answers "Parsed buffers not in DTS sequence". Shaka builds a new buffer, and leaves the video paused.
Rungs of different sizes did not prevent it. No cure in the playlist is known, and the manual now names the fault.

## The test

Shaka and Chromium now cross the gap on a channel with one rendition. hls.js and video.js keep the whole ladder. 
`TestShakaCrossesGapsOnALadder` has the whole ladder, and is marked. Delaying Shaka's segments by 30 to 600 ms makes the fault common: 5 of 36 crossings, with no freezes. So eight players and eight gaps all but always show it.
Setting `streaming.maxDisabledTime` to 0, so that Shaka tries no other rendition, did not help: 9 of 54 crossings left it paused.

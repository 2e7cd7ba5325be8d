# Measuring the delay from a camera to a screen

## The problem

The manual's figures for delay came from a script outside the project, and work on low latency needs a measure that anyone can repeat. A player's own figure will not do. It goes by the playlist's dates, which can be a second off, and leaves out the encoder.

## The method

`make glass` draws the time into each picture of 720p30, as 32 black and white cells with a checksum. One ffmpeg encodes that at 3 Mbit/s with `-tune zerolatency`, and sends the same bytes to `tombola dev` and to MediaMTX.
Each player has a Chromium of its own. A script notes when every frame is shown, and reads the cells of one in six. It needs nothing of a player but its `<video>`.

- A picture has the time at which it was due, and not that at which it was written. So an encoder that falls behind counts.
- A stall is a picture that stays for over 200 ms. A player that stops has stalled until the run's end, and one that shows nothing fails the run.
- MediaMTX has parts of 333 ms. Beside stock hls.js, it gets one that is steered to 1 s of buffer, which is the fair rival of a player that we tune.

## The first figures

Medians in ms, for 30 s each, on four cores of an AMD EPYC. It had ffmpeg 5.1, Chromium 156, hls.js 1.7.4 and MediaMTX 1.17.1. No player stalled.

| Player | RTMP, three runs | SRT with two B-frames, one run |
|---|---|---|
| Tombola's own, verifying | 3,893; 3,894; 3,910 | 4,264 |
| Stock hls.js on Tombola | 7,709; 7,044; 7,927 | 9,714 |
| Steered hls.js on MediaMTX | 1,125; 1,110; 1,110 | 1,396 |
| Stock hls.js on MediaMTX | 1,326; 1,694; 1,744 | 1,747 |

## A wrong first version

It opened the players at the first segment, and stock hls.js seemed to be 4.9 s behind. With one segment listed, it cannot start three back. Viewers now join after 14 to 16 s.
A stock player keeps the delay that it joined with, so its figure moves by up to a segment between runs. Compare several.

In that version our own player was once 7.6 s behind, by SRT with B-frames, 15 to 35 s after it had joined at the first segment. That was not traced.

## With low latency

`-channel=--low-latency`, on four cores of the same machine, with other work on the rest. Medians in ms, for 30 s each.

| Run | Ours | Stock hls.js | MediaMTX, steered | MediaMTX, stock |
|---|---|---|---|---|
| `b3e23e4b`, on eight cores, with no stall | 1,320; 1,334; 1,318 | 1,803; 1,684; 1,651 | 1,103; 1,101; 1,101 | 1,470; 1,200; 1,468 |
| The same with whole segments, in turn with those | 3,886; 3,883; 3,879 | 7,053; 7,266; 7,345 | 1,119; 1,084; 1,096 | 1,753; 1,434; 1,463 |
| Three in a row, on an earlier build like all below | 1,345; 1,375; 1,387 | 1,779; 1,775; 1,870 | 1,112; 1,125; 1,121 | 1,596; 1,475; 1,554 |
| Three before those, during and after an overload of the machine | 1,509; 2,725; 1,326 | 1,792; 4,209; 1,710 | 1,108; 1,175; 1,109 | 1,509; 1,409; 1,509 |
| Two B-frames | 1,527 | 1,809 | 1,260 | 1,693 |
| Workers 80 ms away, there and back | 1,376 | 1,693 | | |
| Workers' cores 76% busy, an eighth of it with work of low priority | 1,358 | 1,875 | | |
| Workers' cores 71% busy, with a third channel | 1,614 | 2,480 | | |

Only the run of 2,725 had a stall: 2.8 s in our player and 2.3 s in stock hls.js, and none on MediaMTX. So parts were late at the gateway. Its logs were not kept, and the cause is not known.
For the busy runs, the workers had two cores to themselves, and other channels to make. In the second the hold stood at its longest, 600 ms. For distance, a proxy delayed only the workers' links, and parts came 90 ms later.

The first two runs gave 1,724 and 2,436. Four browsers that started together kept the workers from the CPU, and parts were up to 3 s late. The hold then stayed at 600 ms, since it remembers 20 segments.
No viewer's browser runs on a worker, so the browsers now start before the camera, and join 2 to 4 s apart. The cost is real, though: two slow segments add 0.4 s to a channel's delay for 40 s.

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

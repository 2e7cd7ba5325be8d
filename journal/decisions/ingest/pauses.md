# Video that pauses while the audio goes on

Replaced in part by [interleaving](interleaving.md).

## The problem

A shared screen that does not change sends no frames. After 2 s the segmenter declared the video gone, and listed audio alone between two discontinuities. A player that began with video waits for it.

## Options

| Option | |
|---|---|
| Put frames that repeat the picture in the source | They would need CABAC for HEVC, and would disturb the references of the encoder's next frame |
| Have ffmpeg duplicate frames | `fps` makes every source constant in rate, and fills a pause only once it has ended |
| **Begin each segment with the last picture, and repeat it in the rendition** | The source stays a valid stream with the sender's own bytes. The repeats follow from its timestamps, so the structural check knows them |

The segmenter moves the last frame to the segment's start, with its GOP as pre-roll. A player needs more than one frame in 2 s, so the engine adds frames whose macroblocks are all skipped.
Tombola writes those itself. Each has a parameter set of its own, which avoids CABAC, and the frames after it are renumbered. That ties the recipe to one reference frame and no B-frames.

## Knowing that it is a pause

Audio may lead or lag video by seconds, so timestamps alone do not show it. Order of arrival does: 600 ms of audio with no video between, not counting the latest message, since a muxer may bundle audio.
From then on the audio moves the segment's progress, or the gateway would take the sender for one that has fallen behind, and buy the segment twice.

## What went wrong on the way

- An encoder with B-frames decodes its first frames after a pause at the times of those before it. The segmenter then cut 10 s ahead of the audio. It now cuts no further than the decoding time.
- The first version held pictures for 8 s, and then an older rule declared the stream to be audio alone. Only a run in real time showed it.
- Holding a picture twice left the segmenter waiting for a frame that it did not have, in an endless loop. A property test found it.
- RTMP played without a stall, and SRT stalled for 0.4 s. MPEG-TS kept the last frame for 700 ms in case more of it came, and the first still segment was cut 1.2 to 2.0 s late.
  A padded packet nearly proves that a frame has ended, and with that it is 0.5 to 1.0 s late.

In Chromium, live, with a pause of 10 to 12 s or with one frame every 0.5, 1 or 3 s, five streams by RTMP and four by SRT had no `waiting` event.

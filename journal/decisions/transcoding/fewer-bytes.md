# Fewer bytes

Replaces [raising-qpmin](raising-qpmin.md).

## The problem

A screencast spent half of its bitrate at 54 to 57 dB, where nobody can see a flaw. And each frame of audio had a PES packet of its own, and left a quarter of its three TS packets empty, in every rendition.
The aims were a third of the screencast's bytes at 53 dB or more, no other picture worse, and 40 kbit/s less framing.

## A floor for every frame but the keyframe

A higher `qpmin` had failed, because it also coarsens a fixed camera's keyframe, which all later frames inherit. The screencast's waste is in the later frames.
x264 has one `qpmin` for all frames, and its zones cannot change it. But it adds a frame's region of interest to the quantiser after that floor.
So a region that covers the whole picture, on every frame but the first, raises their floor alone. Where the bitrate is the limit, rate control lowers its own quantiser to match.

ffmpeg 9.0.2, eight seconds of 720p30 sent at 6 Mbit/s, one run each, since the bytes repeat. Each cell has the PSNR and the share of the rung's bitrate.

| The screencast | 720p | 480p | 360p | 240p |
|---|---|---|---|---|
| Before | 57.1, 58% | 56.2, 51% | 55.6, 58% | 54.0, 48% |
| `qpmin=17` | 54.1, 19% | 53.1, 18% | 52.5, 22% | 50.8, 20% |
| An offset of 4 | 55.8, 31% | 55.1, 25% | 54.3, 28% | 52.8, 25% |
| 7 | 55.0, 18% | 54.3, 17% | 53.4, 21% | 52.0, 19% |
| 9 | 54.5, 15% | 53.7, 15% | 52.7, 18% | 51.4, 17% |
| **8, 8, 7 and 3** | **54.7, 16%** | **54.1, 16%** | **53.4, 21%** | **53.1, 29%** |

For the same bytes, the offset is about 1 dB better than `qpmin`. The ladder's video is 0.32 of what it was. At 240p alone it is 0.60, since that rung began near 53 dB.

| The street's SSIM, and its bits | 720p | 240p |
|---|---|---|
| Before | 18.37, 101% | 17.29, 102% |
| `qpmin=17` | 18.14, 98% | 16.76, 101% |
| An offset of 7 | 18.32, 98% | 17.29, 101% |

`BenchmarkPicture` gives PSNR and SSIM against plain ffmpeg at the same bits, as the mean of the rungs:

| | Keyframe share | Before | After |
|---|---|---|---|
| The screencast | 11 | −3.99, −5.49 | +0.78, −0.67 |
| The street | 15 | −0.22, −0.46 | −0.22, −0.44 |
| The film | 23 | −0.64, −0.62 | −0.62, −0.60 |
| The box | 6 | +0.54, −0.23 | +0.54, −0.22 |
| A cartoon, a tree, and a face in a car, none used for tuning | 4 to 6 | +0.20 to +1.09, −0.17 to +0.48 | The same |

The offsets were chosen on this one screencast, and no second was to hand. The three new clips lie under the threshold, so they show only that it spares them. The game and the desktops were not measured again: their shares of under 7 and from 25 get no offset.

**What it costs.** The screencast's PSNR now steps by 2 to 3 dB at each keyframe, where it stepped by under 1, and plain steps by 2 to 5. The film's 720p takes 6% fewer bits, and has 0.3 dB less. Nobody has judged these by eye.

| What lost | Why |
|---|---|
| The offset for hand-held pictures too | The box, the cup, the bird and the cyclists lost 0.1 to 0.15 dB at the same bits. So it begins at a keyframe share of 9 |
| A larger bitrate factor for the later frames, to make up for the offset | I expected rate control to need it. At 1.4 the street took 108% of its bitrate, and the screencast was the same |
| Finer matrices for intra blocks, or a forced quantiser under a cap | Not tried. The first also changes intra blocks of later frames, and the second is the capped quality that [failed on motion](rate-control.md) |

Every build of ffmpeg is a new engine by this change. `TestTheLastReleasesFleetMovesToThisRecipeOnAir` moves the last release's workers and referees with every job checked, and has no gap and no conviction.

`real-video-capacity-large` on this recipe, with seeds 10891, 2021 and 7295, kept 1.01, 1.14 and 1.16 of what plain keeps in real time, and 1.10, 1.07 and 1.11 of what it fits at full speed.
[The last recipe](../overload/evicting-on-proof.md) had 1.03, 1.12 and 1.25, and 1.10, 1.24 and 1.13. The two were not run in turn, so a cost of a few percent cannot be ruled out.

## Eight frames of audio in a packet

A rendition copies its source's audio packets, so the segmenter groups them, and no recipe or check changes. Workers of the last release follow.
At 160 kbit/s and 48 kHz that saves 41 kbit/s in the source and in each rendition: 7% of 240p, and 1.4% of 720p. The saving depends on how a frame's size falls among TS packets.

- **Not with low latency.** A worker writes a picture only once it has the audio that follows it. With groups, that comes up to a third of a second later, by arithmetic, and every part would wait. A whole segment does not, since its end releases everything.
- **A segment's first and last frames stay alone,** for about 1 kbit/s. Workers need the first to begin their output, and the rule that repeats a still picture goes by the time of the last.
- **Only frames that run on are grouped,** since a group has one timestamp. I first allowed a tick of error, which would have grouped nothing from RTMP, whose times are whole milliseconds.
- **Audio alone, and video under 10 frames a second, are not grouped.** There the audio is what shows that a segment is arriving.

Grouping in the workers would have served low latency too, up to each part's end. It needs a second layout in the structural check, for as long as a recording of the old one exists. That was not built.

# Rate control for an encoder that starts cold

Replaced in part by [cheaper-recipe](cheaper-recipe.md).

## The problem

Every segment gets a fresh x264, so that anyone can replay it. A continuous encoder knows what quantiser the picture needs, and a fresh one does not.
The released recipe aimed at a bitrate, and a still desktop lost over 10 dB at each boundary. Its successor aimed at a quality under a cap, and was judged on one
synthetic clip against a single segment. Nobody had compared either with a continuous encode, frame by frame, on real pictures.

## Footage

None is committed. From Debian's packages: `cockatoo.mp4` (python3-imageio), `vtest.avi`, `box.mp4`, `cup.mp4` and `Megamind.avi` (opencv-doc), a phone's clip and a screencast
(forensics-samples-files), and OpenArena's own demo, rendered in software. The bird and the street were sped up to 30 frames a second, the phone's 1.5 s go back and forth,
and the small clips were enlarged to 720p. The desktop is this project's source and console, drawn at 1080p. With patterns, and with some clips sent again without B-frames, that made twenty.

Settings were tried in a small C program around libx264, at 360p and 720p, and fitted by a coordinate search. `cup.mp4` and a later stretch of the game at 50 frames a second
were kept out until the end. They came to −0.22 and −0.43 dB at worst, so the fit carries over, with little to spare on games.

## Designs without steering

At 360p and 700 kbit/s. Each cell has the PSNR against a continuous encode with the same setting, the bits as a percentage, and how much larger the step at a boundary is.

| | Bird | Street | Game | Desktop | Screencast |
|---|---|---|---|---|---|
| The continuous encode | 42.4 dB, 96 | 41.3, 111 | 34.3, 92 | 55.4, 80 | 61.0, 90 |
| Rate factor 21 under a cap | −0.2, 100, +4.2 | −1.3, 96, −0.9 | −0.1, 106, +5.0 | −9.8, 42, +2.4 | −10.3, 20, +0.1 |
| Rate factor 15 under a cap | −0.6, 107, +3.6 | −0.6, 105, −0.7 | −0.4, 108, +4.8 | −6.7, 65, +7.4 | −6.2, 50, +2.0 |
| The same, with a larger buffer | −1.9, 102, +7.3 | −0.7, 102, −0.5 | −1.6, 102, +8.5 | −5.4, 62, +4.8 | −5.8, 47, 0.0 |
| A bitrate | 0.0, 97, −1.6 | −3.4, 87, +4.5 | +0.2, 99, −0.5 | −14.8, 70, +15.4 | −10.0, 69, +15.7 |
| A bitrate, and a keyframe three times finer | +0.4, 104, +1.9 | −1.2, 99, −1.8 | +0.7, 111, +5.1 | −8.7, 75, +9.3 | −6.1, 73, +8.6 |

Capped quality was the favourite, and it fails on what moves: it spends its buffer in the first frames, and ends each segment starved. At 720p the game stepped by 9 to 12 dB.
A bitrate is right for motion and wrong for stills. Both fail for one reason. The keyframe should get 4% of a game's bits and 40% of a desktop's, and nothing in the first frame says which this is.

## What steers it

| Option | Against it |
|---|---|
| The quantiser at which the last segment's output ended | The best number, but a worker's word, and a publisher signs the header without ever seeing outputs. |
| The source's own quantiser | Needs slice headers of two codecs, and x264 writes there only that of the first macroblock. Not built. |
| The sizes of the source's next three frames | No new field. But a still that was sent without B-frames read as 12 to 22%, where the continuous encode took 42 to 66%. |
| Encoding the first frame twice, to warm x264 up | Built. It sizes the keyframe better, but still needs the share, and costs a keyframe's CPU. The screencast went only from −2.3 to −1.8 dB. |
| **The keyframe's share of the source's bytes, just before** | Chosen. |

The sender's encoder is warm, and has already made this choice. Its share over the last second, and the share that the continuous encode gave the keyframe at 720p:

| | Game | Bird | Phone | Box | Screencast | Street | Grain | Desktop |
|---|---|---|---|---|---|---|---|---|
| Source | 3–6 | 6–8 | 7 | 11–15 | 16–22 | 19–23 | 23–26 | 39–46 |
| Continuous | 3–6 | 5–7 | 5–6 | 8–11 | 12–17 | 15–17 | 23–24 | 29–33 |

It is one signed byte. It can harm only its sender's picture, and a test holds the bitrate for every extreme of it. A source without it is measured over its first 0.4 s, so old publishers gain too.

Then the benchmark sent its sources as OBS does, at a constant 6 Mbit/s, and stills read as 22 and 33%. Leaving out the filler was not enough: an encoder with bits to spare polishes a still picture
with real ones. Between the polishing come frames of under 200 bytes, so those now mark a still. They count only from a share of 15%, since a game that repeats every other frame has them too.

## Making x264 obey

Reading its `ratecontrol.c` explained most of the failures.

- A zone's bitrate factor on frame 0 scales the keyframe. Bits grow much more slowly than that factor, so it rises with the share to the power of 2.5.
- Its first guess of a keyframe's size is up to 2.5 times too high on easy pictures, and it plans at most half of the buffer. But it raises a quantiser at most fivefold for that rule,
  so an absurdly fine request makes it plan the whole buffer. That is how a still gets its keyframe under a hard bound of 1.05.
- A still's next frame must refine it in one jump. Over ten frames, the desktop stayed 1.3 dB short at 720p.
- A level bounds a frame's size, and x264 applies that to its inflated guess. Level 4.1 cut the 720p step on stills from +4.0 to +1.8 dB, but would shut out decoders of level 3.1. It was left.
- For stills, a rate factor of 7 tied with a bitrate while nothing moved, and lost 2 dB more when the page scrolled.

The floors on the quantiser are a choice. Without them the screencast used 84% of its bits and was 2.2 dB below a continuous encode of that size, because its keyframe stayed coarser than the frames after it.
With them it uses a third, at 56 dB, and is within 0.63 dB. When the search was free to move the floor, it went on raising it, since fewer bits are easier to match. So it was fixed by hand.

## Scaling twice

With rate control right, the desktop's 480p still measured 12 dB short. That was the 720p picture on the way, which is only 45 dB from one scaled once. Stills now skip it.

## Two faults in the measure

The benchmark first extrapolated the continuous encoder's PSNR to our bitrate. On stills that encoder hardly follows its setting, and one came out 9 dB below, where it is 4 above.
It now brackets the bitrate, which also moved the screencast from −0.08 to −0.63 dB. The rows of moving pictures were not measured again, since their second encode was already close.
And ffmpeg 9 showed a desktop 14 dB worse than 5.1 did, because it converted the colour of one side before comparing. The two now agree to a tenth.

## What is still wrong

A still that starts to scroll is 2 to 3 dB below, with steps 5 dB larger. The continuous encoder spends 165% in that segment. Allowing that would break what playlists declare.
All figures are PSNR. Nobody has judged these pictures by eye.

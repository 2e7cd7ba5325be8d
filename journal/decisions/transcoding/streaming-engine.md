# An engine that transcodes while the segment arrives

The wait was one whole transcode, because an engine began at a segment's last byte. To begin at its first, an engine must
make the same bytes however its input is chunked, keep up with 1080p60, and say truthfully how far it has got.

Figures are from a 32-core AMD EPYC that was shared, with a load average of 30 to 80. Trust the ratios, which come from
designs that took turns. The clip is the lab's synthetic one. No camera footage was to hand.

## Spreading a ladder over cores

ffmpeg 5.1 decodes, scales and encodes all its outputs on one thread. For two seconds of 1080p60, starting took 0.07 s of CPU,
decoding 0.6, scaling to four sizes 0.8, and encoding 720p 1.0. So even the top rendition alone fills a core.

`BenchmarkWait` feeds the default ladder at capture times, in a stream's own chunks. Each cell is the median of five: the wait in ms;
that wait over ffmpeg making the top rendition of the whole segment; CPU-seconds; and a continuous ladder's CPU over that.

| Design | 5.1, 720p30 | 5.1, 1080p60 | 9.0, 720p30 | 9.0, 1080p60 |
|---|---|---|---|---|
| One process | 292; 0.24; 1.98; 100% | 2,307; 0.84; 4.10; 109% | **82; 0.09; 2.19; 101%** | **146; 0.09; 4.30; 110%** |
| The same, each rendition scaled from the source | 329; 0.28; 1.99; 100% | 2,188; 0.80; 4.01; 112% | 89; 0.09; 2.10; 105% | 165; 0.10; 4.86; 97% |
| Two processes that each decode: 720p, and the rest | 123; 0.10; 2.39; 84% | 861; 0.31; 5.07; 88% | 75; 0.08; 2.41; 92% | 138; 0.08; 5.37; 88% |
| Four that each decode | 121; 0.10; 3.14; 64% | 665; 0.24; 6.98; 64% | 86; 0.09; 3.13; 71% | 155; 0.10; 7.67; 61% |
| One decoder, and a pipe to an encoder for each | 100; 0.08; 3.06; 65% | 461; 0.17; 5.59; 80% | 84; 0.09; 3.14; 70% | 150; 0.09; 5.57; 84% |
| One decoder, and pipes by load | **168; 0.14; 2.37; 84%** | **307; 0.11; 4.92; 91%** | 85; 0.09; 2.44; 90% | 152; 0.09; 5.10; 92% |

The aims were a wait under 0.25 and 75% of the continuous ladder's efficiency. On 5.1 only the last design meets both at both sizes.
It keeps light renditions beside the decoder, and packs the others into encoders of about half a core each. From version 7 one process
is as fast and cheaper. An earlier run of three, with the first rate control below, made the same choice: on 5.1, pipes by load had
0.17 and 85% at 720p30, and 0.08 and 93% at 1080p60, where one process had 0.37 and 0.68.

Whether a rendition goes through a pipe depends on its own size and the source's, never on the other renditions. The bytes may well be the same
either way. But if some odd source made them differ, its sender could have an honest worker convicted.

**Scaling from one 720p picture** cost 0.42 s where four scalings from 1080p60 cost 0.82, and moved PSNR by at most 0.03 dB.
The ladder saved 11 to 17% in three of the four comparisons at 1080p60, and nothing in the fourth, the 5.1 column above. A second step, 240p from 480p, is
in the 0.42 s, but was left out: a lone 240p would pay for it. Bilinear and inexact scaling saved under a tenth of the first step, and area a third.

**Wider pipes** were a wrong guess. At 1080p60, pipes of 64 KiB, 256 KiB and 1 MiB took 4.28, 4.26 and 4.29 CPU-s, and waited 230, 211 and 207 ms.
The code went.

**Threads inside a codec** were not built. x264's are not repeatable under a bitrate cap, and a decoder's may conceal damage differently from run to run.

## Framing

MPEG-TS shows that a frame has ended only when the next begins, and ffmpeg's parser holds one more. Each held frame is work left for after the last byte.
So frames go in as IVF, cross pipes as NUT, and come out as FLV. All three give a length first. With `-nofind_stream_info` nothing is probed.
What is still held is the decoder's reordering, which the sequence parameter set states, and one frame in x264. A test sends frame by frame, and demands
progress after each with no more input.

A raw pipe carries no captions and no colour tags. Both now come from Tombola's own reading of the source, for every rendition.

Without probing, a decoder must guess the reordering of a source that does not state it, and a test with seven B-frames then stalled.
If such a source's first frame is shown later than it is decoded, the decoder now holds all that the level allows.

## Rate control

This was the first recipe. [Its successor](rate-control.md) is steered by the header.

The old recipe retimed frames to an even clock, which needs the final length. A constant rate from the header would save x264's one held frame,
but a source at twice its nominal rate would get twice the bits. So x264 gets the true timestamps, forced to rise. Sources of 5, 30 and 120 frames a second,
under headers of 1, 30 and 240, came to 178 to 237 kbit/s for a rendition of 200.

Dropping lookahead from the old flags cost up to 0.97 dB at 720p30, and 2.1 dB at 1080p60, where x264 also left a quarter of the bits unused.
The options, at 360p and 700 kbit/s, as luma PSNR and kbit/s:

| | Lab, 30 fps | Lab, 60 fps | `testsrc2` | `mandelbrot` | A still | `life`, 60 fps |
|---|---|---|---|---|---|---|
| The old recipe, with lookahead | 36.41, 766 | 33.82, 766 | 46.18, 765 | 36.53, 863 | 41.81, 721 | 16.41, 780 |
| The same without | 35.34, 603 | 31.67, 572 | 44.85, 664 | 36.26, 821 | 38.76, 569 | 16.33, 793 |
| With a macroblock tree that needs no lookahead | 35.25, 585 | 31.46, 561 | 43.42, 593 | 35.91, 776 | 37.24, 560 | 16.37, 783 |
| Aiming at 800 | 35.87, 699 | 32.57, 660 | 45.63, 761 | 37.06, 947 | 39.69, 667 | 16.70, 897 |
| Rate factor 20, cap 490, buffer 700 | 36.15, 706 | 33.69, 794 | 45.31, 712 | 34.71, 783 | 43.58, 676 | 15.59, 799 |
| 20, 560, 560 | 36.30, 725 | 33.90, 798 | 45.60, 732 | 35.06, 787 | 42.46, 700 | 15.80, 806 |
| 22, 560, 560 | 36.20, 702 | 33.77, 755 | 45.58, 710 | 35.25, 788 | 42.12, 677 | 15.82, 806 |
| 22, 595, 350 | 36.08, 681 | 33.52, 706 | 45.45, 685 | 35.14, 726 | 40.11, 655 | 15.81, 746 |

`ipratio` and `ratetol` changed next to nothing, and `vbv-init` 0.2 dB at most. A cap set in `-x264-params` misled at first, because ffmpeg overwrites it with its own flags.

Chosen: rate factor 21, a cap of 0.8 and a buffer of 0.7 times the bitrate, which bounds two seconds at 1.115 times it. The factor falls by 5 for each doubling of the bits
for a pixel; that slope is reasoned, and was not measured. Over the default ladder it is within 0.25 dB of the old settings, with 4 to 10% fewer bits. By the nearest rows, the price is about 1.3 dB on `mandelbrot`, which the old recipe
overspent by 23%, and 0.6 dB on `life`. The factor is the place for a starting quality from the header, and a cap on the frame rate belongs in the filter that drops the pre-roll.

## A sender that misleads

A worker signs what it streamed, and a referee replays the whole. Wherever those could differ, a sender could have an honest worker convicted. So:

- ffmpeg gets every frame, kept or not, up to a fixed count. Stopping at the last kept frame, as before, would make its input depend on when the cut was known.
- A chunk that adds to a frame of the chunk before fails the source.
- So does a later frame that sorts before one that was said to be kept, and a count or duration that falls.

## Two mistakes

The first chunk has one kept frame, which ffmpeg holds back. It was therefore reported as finished at once, even by a process that had read nothing, and
the time allowed for pre-roll was lost. Until a frame is due, a chunk now counts only when the decoder has read it.

The builtin engine's chain cannot start from the source's hash any more. It first started from the first frame's opening bytes, which are the same in every keyframe
of a stream, so a worker could have kept the chain. The frame's timestamp is now in it.

# Where a ladder's CPU goes

Replaced in part by [cheaper-recipe](cheaper-recipe.md).

## The profile

`perf` over the default ladder, fed at capture times, with Debian's ffmpeg 5.1:

| | x264 | Decoding | Scaling | Kernel | Loading 215 libraries | Copies | Go |
|---|---|---|---|---|---|---|---|
| 720p30 | 61% | 9% | 6% | 11% | 6% | 3% | 1.5% |
| 1080p60 | 50% | 18% | 10% | 12% | 5% | 3% | 1% |

The loader's share is somewhat high, since the benchmark also asks ffmpeg for its version. A real worker's own process took 0.02 cores for a channel, mostly in waking up.
Its muxing and copying did not show. The source was already decoded once, and muxed once for each rendition.

So the guess that shared decoding and scaling would go far past a continuous ladder was wrong: that ladder shares its decoder too. What it lacks is scaling in steps, and it pays for lookahead.
What it does not pay for is starting processes and, on 5.1, pipes.

## What was tried

Variants ran at the same time on the same six cores, so that a busy machine slowed all alike. Each figure is the median of 7 to 11 segments, and 1% is within the noise.

| Change | CPU at 720p30 | Kept |
|---|---|---|
| A socket pair for raw pictures, in place of a pipe | −1.7%, and −2.0% at 1080p60 | Yes |
| Reading them without ffmpeg's buffer | −1.6%, and −2.1% with the socket | Yes |
| 240p from 480p | −1.2%, from timing the scalers alone | Yes. It is 55 dB from a picture scaled once |
| No polling of the input once frames come out | Not measured alone | Yes |
| 360p from 480p too | −1.2%, with 240p | No. It is 43 dB from a picture scaled once on a desktop, and 51 on a game |
| That, with 720p beside the decoder and only 480p piped | −3.6% | No, for the same reason |
| 720p beside the decoder, alone | +0.8% | No |
| Pipes of 1 MiB; huge pages; a heap that never shrinks | +0.3%; +0.7%; −0.6% | No |
| One process | −10% | Only from version 7 |

Together with the new rate control, the kept changes took a 720p30 segment from 1.89 to 1.80 CPU-s, side by side, at the same wait of 114 ms.
Caps of 30 fps took 1080p60 from about 4.9 to 3.3, and the continuous ladder with it.

One process on 5.1 is as cheap as a continuous ladder, but needs 0.85 of one core, doubles the wait, and would fall behind on a slower machine. A worker could choose it when it is fast and full,
but only if both layouts give the same bytes for every source, and a wrong guess there convicts an honest worker. Upgrading ffmpeg gets the same gain with no such risk.

## The estimate

`BenchmarkCost` holds real CPU against the gateways' estimate. A worker measures the overall ratio, so only the spread matters.

| Used over estimated, on 5.1 | 360p30 | 720p30 | 720p60 | 1080p30 | 1080p60 |
|---|---|---|---|---|---|
| The whole ladder | 1.52 | 1.56 | 1.26 | 1.54 | 1.39 |
| Its top rendition | 1.55 | 1.58 | 1.16 | 1.53 | 1.25 |
| 240p alone | 2.16 | 2.05 | 1.62 | 1.79 | 1.75 |

Ladders are within 13% of their mean. 60 fps is overestimated, because x264's cost follows bits as well as pixels, and a lone 240p is short by 0.05 cores, which is its start and its scaling.
Prices rest on the same estimate, so it was left as it is. It does not know that interlaced sources are deinterlaced.

## On running workers

With checks and the worker's own process, a 720p30 channel took 1.0 cores on 5.1, where a continuous ladder takes 0.82. Five channels on six cores were whole in two runs of six,
and three of 1080p60 in one of three. Other programs shared those cores: in two of the failed runs they were all busy while the workers had 4.3 and 4.9.
So these runs give the cost of a channel, and not the knee.

# A recorder makes each thumbnail with a fresh ffmpeg

## The problem

A directory needs a picture of each channel. A worker's JPEG would be unchecked, and a gateway must not run a decoder on a stranger's bytes. A plain ffmpeg takes 0.1 s of CPU for one picture, which is 75 cores for 6,000 channels at one in 8 s. The target is 20 ms.

## The decision

A gateway authorises the viewer, and a recorder decodes one listed keyframe, from the narrowest rendition that is wide enough. So the usual picture costs the same for any source. ffmpeg gets only that frame, in the workers' sandbox, with their stubs for the libraries that it does not use.

Work is bounded in four ways. There are four widths. Four live segments share a picture, which every gateway picks alike. A gateway lets each channel's recordings have two made at once. A recorder decodes on half of its cores, and refuses at once when 64 wait for each.

The width and the moment are in the file's name. The shipped nginx drops queries, as many caches do, so `?width=640` would have given the usual picture with no error.

## Options

| For a 320-wide JPEG, with ffmpeg 5.1 | CPU, ms | |
|---|---|---|
| A fresh ffmpeg with all its libraries, from 360p | 93 to 100 | |
| **A fresh one with stubs, from 240p** | 25.7; 25.5; 25.3 | Taken. Over three quarters is the kernel and the loader |
| The same, with the used libraries loaded before the stubs | 23.8; 22.3; 24.5 | Too little for a change to how every worker starts ffmpeg |
| One ffmpeg for 1,000 such keyframes | 2.7 | Tried only at the command line |

A lasting decoder is nine times cheaper. But a decoder conceals a damaged frame with an earlier one, so a broadcaster could get parts of another's private picture in a thumbnail. One for each channel would be 200 processes for each core of a recorder.

## Through a gateway

Each figure is the recorders' CPU, with their ffmpegs', for 20 moments of a recording on `tombola dev`, in ms for each. The source is ffmpeg's `mandelbrot` with noise, and the ladder the default one. It is one run, on two cores of a machine whose load was about 50.

| Source | Width | ffmpeg 9 | ffmpeg 5.1 |
|---|---|---|---|
| 240p | 320; 640; 1280 | 18.5; 20; 26.5 | 26; 23; 27.5 |
| 1080p | 320; 640; 1280 | 17; 22.5; 45 | 27.5; 50.5; 56 |

So the target holds for the usual width with the recommended ffmpeg, and not with 5.1 or for wide pictures. 2,000 requests from 200 clients for 20 moments took 0.5 to 0.7 s of CPU in all.
With only a large rendition to choose from, `BenchmarkThumbnail` takes 54 ms for 1080p and 160 ms for 4K.

## Limits

HDR is not tone-mapped, as in renditions. A network with no recorder has no thumbnails.

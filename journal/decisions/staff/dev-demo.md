# A demo that two cores can carry

## The problem

`tombola dev` runs eleven nodes, an encoder and a real x264 ladder, and must keep up on two cores. A demo
that falls behind shows gaps, which is the worst first impression for this product.

## The source

CPU seconds for the four renditions of one two-second segment, as four ffmpeg 5.1 processes with the engine's
scaler and x264 settings. Three runs each, on a shared and busy 32-core Xeon. Two cores give 4 s a segment for everything.

| Source | CPU s |
|---|---|
| `testsrc2`, 720p, 30 fps | 1.78 to 1.98 |
| `testsrc`, 720p, 30 fps | 1.26 to 1.40 |
| **`testsrc`, 720p, 10 fps** | **0.78 to 0.93** |
| `testsrc`, 720p, 5 fps | 0.59 to 0.72 |
| A 320x180 `testsrc` on a black 720p frame, 10 fps | 0.73 to 0.79 |
| A flat colour, 1 fps | 0.39 to 0.42 |

Four processes cost 0.4 s with next to nothing to do, so going below 10 fps buys little and looks broken. The built-in clip
was not used with ffmpeg: it is 360p, pictures are never enlarged, and three of the four renditions would be one size.

## Probation was the wrong guess

I had budgeted for one run a job. But a new worker's first 20 jobs all run twice, and the demo makes only two jobs a second for
four workers. In the first minute, 57 of 124 jobs were checked in one run, and 71 of 128 in another. Pinned to two cores that other work shared,
each used 1.04 to 1.07 cores. The first listed all 31 segments whole; the second dropped a rendition from 3. So a dev network's probation is 4 jobs.

With that, one unpinned run checked 15 of 124 jobs, listed all 31 segments whole after a mean wait of 0.38 s, and used 0.93 cores, of which the
ledger nodes took 0.26. A run pinned to two cores at a load average near 100 dropped a rendition from 7 of 34 segments.

With `taskset -c 24,25 make run` at a load average of 10 to 17 on 32 cores, the demo was on air after 6 s. In the next minute it listed
all 31 segments whole after a mean wait of 0.55 s, and checked 14 of 124 jobs. The nodes and their ffmpeg processes used 0.61 cores. That is one run.

## Books that are used up

The first rules were 32 jobs and 24 rounds of 1 s. Two runs paid a win after 27 and 28 s, and then one paid none in 72 rounds. A book
was sized for 16 s of the demo but closed sooner, so with hedges 13 to 43% of each was void, and four draws in a row hit the void.
With 12 jobs and 30 rounds, none of the first seven books for first runs had a void, and all seven paid, the first after 31 s.

## Resuming

Gateways keep bytes only in memory, while the playlist is on the ledger's disks and its clock stands still while the ledger is down.
So a resumed network listed segments that nobody had, and the end-to-end test's `verify` got a 404. Losing all gateways at once is outside
the promises, but it is how every dev network stops. `dev` now waits for those entries to age out, at most one window of 12 s, before it starts the gateways.

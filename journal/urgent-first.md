# Letting urgent segments go first

## The problem

The kernel shares cores evenly among threads. On a full worker, a segment's last three frames then wait for the first sixty of its neighbours, though only the last are waited for.

## Options

| Option | Result |
|---|---|
| Weights that rise toward a segment's end | Untested. Raising a priority again needs `RLIMIT_NICE`, and the machine refused to raise that limit. An earlier trial with a capability gave 138 and 568 ms against 251 and 1,033 (not repeated) |
| Only lowering priorities; pinning; holding input back | Nothing, or no better than stopping, in that trial |
| **Stop the processes of all but those that are due first** | Chosen. It needs no privilege, and changes no byte |

## How many may run

`BenchmarkBusyWorker`: 720p30 at 90% of the cores, with one segment in twenty a rerun. Each cell has p50 and p99 in ms, of 52 to 126 waits, so p99 is nearly the worst.

| ffmpeg, cores | All at once | All but one core's worth | Five eighths | Half |
|---|---|---|---|---|
| 9.0.2, 8 | 99, 235 | 96, 198 | 80, 148 | **76, 134** |
| 9.0.2, 4 | 155, 421 | 122, 413 | 115, 589 | **77, 118** |
| 5.1.9, 8 | 206, 395 | **201, 338** | 233, 1,379 | 1,116, 2,602 |
| 5.1.9, 4 | 207, 539 | **159, 436** | 182, 562 | 699, 2,492 |

My first rule was one count for all. It is right for 9.0 and a disaster for 5.1, where a ladder keeps only about 1.2 cores busy, so the rest stand idle and everything falls behind.
So each pipeline now counts for the cores that it can use, guessed low. And since a guess can be wrong, one that is 750 ms behind or past its due time is never stopped.

A rerun is due 0.9 s after it comes. If it were due at once, it would stop segments that are about to end.

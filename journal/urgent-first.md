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

## The rule that was kept

Six rounds of each, in turn, with 109 to 253 waits. Each cell has p50, p90 and p99, and then a rerun's median.

| ffmpeg, cores | All at once | By turns |
|---|---|---|
| 9.0.2, 8 | 105, 209, 622; 900 | 79, 157, 589; 770 |
| The same, on a game | 126, 234, 298; 1,125 | 109, 156, 246; 961 |
| The same, 75% busy | 77, 116, 159; 849 | 76, 98, 118; 822 |
| 9.0.2, 4 | 166, 361, 576; 1,395 | 108, 204, 368; 1,182 |
| 5.1.9, 8 | 169, 247, 323; 1,532 | 175, 243, 316; 1,533 |
| 5.1.9, 4 | 185, 332, 515; 1,734 | 191, 266, 327; 1,636 |

That is less than the first table promised: a quarter to two fifths at p90, on 9.0. I do not know how much of the difference is the machines, and how much is that overdue pipelines all run.
CPU rose by at most 2%. On 5.1 with 8 cores there is no gain.

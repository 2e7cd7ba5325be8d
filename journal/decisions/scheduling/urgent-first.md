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
So each pipeline counts for the cores that it can use, guessed low.

A rerun is due 0.9 s after it comes. If it were due at once, it would stop segments that are about to end.

## Pauses of up to 750 ms

The second rule stopped any pipeline until it was 750 ms behind or past its due time. Six rounds of each, in turn, with 109 to 253 waits. Each cell has p50, p90 and p99, and then a rerun's median.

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

## What a gateway made of that

That benchmark has no gateway, and I landed the rule on its word. A gateway takes a chunk that is 150 ms later than usual for a sick worker. It bought the segment again, and in one real run it ejected a worker for good.
An eighth of `kestrel`, with simulated workers under the same rule, showed it at once.

| Rule | p50, p99 and p99.9, ms | Work | `BenchmarkBusyWorker` on 9.0.2: p50, p90, p99, all at once → by turns |
|---|---|---|---|
| No pauses | 54 and 58; 144 and 196; 310 and 331 | 1.06 | |
| Up to 750 ms | 73 to 92; 762 to 854; 1,280 to 1,470, in five runs | 1.27 to 1.32 | Above |
| Up to 100 ms, only for an urgent segment | 46 to 63; 427 to 452; 568 to 603, in three | 1.11 | 8 cores: 146, 234, 333 → 99, 213, 355. 4 cores: 226, 425, 622 → 137, 301, 462 |
| **That, and only in a segment's first 750 ms** | 49 and 54; 120 and 140; 227 and 228, on the same two machines. 255 to 385 at p99.9 on three others | 1.06 | Below |

A gateway judges no lag in a segment's first half, so that is the only time at which a pause is free. Letting gateways forgive more lag was tried too, and did not cure the first rule.
Most of the gain is given up for this. To have it back, a worker would have to tell its gateway that a pause is its own choice, and a cheat could then say so too.
A third machine was too noisy to keep up with any rule. A patience of 250 ms gave 242 and 310 at p99.9.

## The rule that was kept

`BenchmarkBusyWorker` on 9.0.2, one row for each machine: p50, p90 and p99, and then a rerun's median. The two with a p90 over 600 ms had slowed until they were overloaded.

| Cores | All at once | By turns |
|---|---|---|
| 8 | 148, 246, 327; 1,203 | 115, 225, 317; 1,012 |
| 8 | 92, 176, 295; 937 | 92, 175, 273; 951 |
| 8 | 100, 648, 1,410; 999 | 102, 377, 771; 839 |
| 4 | 169, 324, 393; 1,235 | 145, 432, 899; 1,404 |
| 4 | 195, 377, 512; 1,477 | 160, 405, 572; 1,432 |
| 4 | 189, 337, 457; 1,502 | 157, 348, 469; 1,626 |
| 4 | 194, 1,332, 2,120; 1,123 | 328, 2,312, 3,457; 2,034 |

The median is 14 to 22% shorter in four of seven. The tail is shorter on 8 cores, and longer on 4. So real video does not confirm the shorter p99.9 of the simulation, whose workers have 6.
It is kept for the median and for large workers, on thin evidence. The rule was not measured again on 5.1.

## Weights by work

With workers 85% busy, 720p30 waited 150 to 180 ms at the median, and 1080p60 beside it 790 to 950. Each thread gets an equal share, but the decoder and the top encoder of 1080p60 each need over half of a core.
They fell behind in every burst, while encoders of 240p got more than they could use.

Lowering priorities had been tried as a way to favour a segment's end, and gave nothing. Here it has another use: each thread's weight follows its estimated work, for its whole life, so that all reach the end together.
Two halves of one machine, of 4 cores each and 88% busy, had the same arrivals at the same time, and changed places. There were no pauses and no reruns. Each cell has p50 and p90, in ms.

| | Equal | Weights by work | Equal | By the square of the work |
|---|---|---|---|---|
| 720p30 alone, 48 waits | 227, 625 | 162, 505 | 163, 339 | 129, 482 |
| 1080p60, 12 waits | 436, 1,719 | 292, 971 | 349, 823 | 204, 327 |
| 720p30 beside it, 24 waits | 184, 405 | 305, 443 | 201, 322 | 217, 363 |

The first was built, with the heaviest thread of late at the worker's own priority. `BenchmarkBusyWorker` then had both builds side by side on 4 cores each, with pauses and reruns. Each cell has p50, p90 and p99.

| | Equal | Weights by work |
|---|---|---|
| The weights on the first half of the machine | 322, 808, 1,565 | 166, 489, 1,424 |
| On the second | 250, 655, 1,248 | 292, 721, 1,677 |

The first half won both times. In `real-video-capacity`, the median of 1080p60 was 240, 740 and 1,020 ms with weights. That is too little for 170 lines, so they were taken out again.
The tail is set by the moments when a rerun or a slower host takes the worker past its cores, and no order of work helps then. With weights, 8 cores at 90% gave 138 and 2,230 ms at p50 and p99, and 202 and 2,540 without pauses.

Six runs on a machine of 32 cores showed nothing: all were overloaded, with p99 of 0.9 to 3.5 s either way. The benchmark had sized its load on half-empty cores, where a segment takes less CPU. It now sizes each round by the last.

## A second thread for the decoder

Before version 7, one thread decodes, scales and copies out 1080p60, which takes 0.9 of a core on a slow machine. `-thread_type frame -threads 2` took its median wait from 365 to 258 ms, for 1% more CPU.
It was landed and taken back. With frame threads, 5.1 reported a lost slice in 12 of 60 runs, where one thread reports it in all. That report sets a rendition's stamp, so two honest runs gave different bytes.
I had reasoned that the referee's search would still prevent a conviction, and had not tried a damaged source in that layout.

## Brief pauses of any segment

The rule above pauses only three segments in eight, and only once the cores are full. So a last chunk that takes 25 ms alone took 32 at `half-kestrel`'s median.
Now any segment that is not due within 350 ms may be paused too, for 30 ms in all, and one core is left free meanwhile.

`BenchmarkBusyWorker` on 9.0.2 and 4 cores of a shared machine, with the two rules in turn for six rounds. Each cell has p50, p90 and p99 of 109 to 155 waits, and then a rerun's median. CPU for a segment was within 2%. These trials paused from 150 and 300 ms, not 350.

| Pause | Busy | The rule above | With brief pauses |
|---|---|---|---|
| 60 ms | 70% | 66, 154, 197; 1,228 | 59, 124, 222; 1,011 |
| 60 ms | 70% | 84, 189, 261; 1,176 | 59, 126, 225; 893 |
| 60 ms | 90% | 118, 227, 392; 1,336 | 182, 391, 656; 1,628 |
| **30 ms** | 70% | 56, 107, 182; 869 | 50, 100, 178; 702 |
| **30 ms** | 90% | 183, 471, 1,216; 1,729 | 124, 311, 482; 1,341 |
| **30 ms** | 90% | 133, 412, 900; 1,507 | 111, 225, 304; 1,196 |

Pauses of 60 ms also made gateways [hedge healthy workers](slowest-segments.md). The rule was not measured on 5.1, or on more cores.

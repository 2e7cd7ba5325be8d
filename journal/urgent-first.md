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

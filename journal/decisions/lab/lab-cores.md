# Giving the lab's workers cores

## The problem

The lab's waits were two to four times shorter than real video's. Two things hid that. A lab worker slept for each
rendition on a timer of its own, so four that were sent together took as long as the longest. And a source under 256 KiB
was never sent together at all, so the 8 KiB scenarios measured a path that real video does not take. The ffmpeg engine
runs one process for an assignment, which on 5.1 is one thread.

## The model

Three were considered, and only the last was built.

| Option | Against it |
|---|---|
| Burn real CPU | The reference needs 2,700 cores of it. |
| Sleep for the sum of the service times | Jobs never slow each other, so a worker with more slots than cores has free capacity. It cannot take work in chunks. |
| Processor sharing, event by event | Chosen. |

`fleet/cpu.go` knows nothing of renditions: threads queue bursts, and one timer is set for the next burst to end.
A late timer does not delay the bursts behind it, since the state is stepped from one end to the next.
`fleet/process.go` is the part that imitates ffmpeg, and the only part that a streaming engine must replace. It looks at
a thread's share every 100 ms as the real engine does, but only where that share can fall under a half.

One difference is left. Simulated work goes on while its worker is paused, as the old timers did, and real ffmpeg stops.

## Holding the model to the engine

CPU time over wall time does not work alone. Beside three busy loops on two cores, one ffmpeg got 0.27 to 0.41 of a core,
so an engine with three threads would have passed for one. The test therefore also samples how many of ffmpeg's threads
are running or waiting to run, which load does not change.

| ffmpeg | Assignments | Runnable threads | CPU over wall | The lab |
|---|---|---|---|---|
| 5.1 | One; two | 1; 2 | 0.93; 1.76 | 1; 2 |
| 5.1, on two busy cores | | 1; 2 | 0.27 to 0.37; 0.41 to 0.66 | |
| 9.0 | | 2; 4 | 2.32; 3.13 | |

So it fails on 9.0, as it should, and is skipped from version 7. The first version sampled until both assignments had
ended, and failed once in three on busy cores, where one ended long before the other. It now stops at the first, and passed six of six.

## What one path shows

A tenth of `kestrel` (600 channels, 80 workers, 2 gateways, 40 s), one run each on a busy 32-core machine, at 9d0c1e8:

| Slots, with 6 cores | p50 | p99 | p99.9 | Declined for each job | Sends of a source | Incomplete |
|---|---|---|---|---|---|---|
| 6 | 541 | 1,590 | 1,970 | 0.52 | 5.39 | 0 |
| 24 | 914 | 1,080 | 1,740 | 0.001 | 1.33 | 0 |

The expected median was about 1,060 ms, and that guess was wrong for six slots. A bundle holds four slots for 900 ms
while it uses one core, so whole bundles would need 1,080 slots where there are 480. The slots run out, and the scheduler
sends whatever fits, one or two renditions at a time. That shortens the median, and costs four times the sends and a third
of all tasks declined. The shorter wait is a symptom, and `source_copies` and `declined_ratio` now have targets that show it.
`smoke` on two cores behaves alike: 545 ms, 4.44 sends, and no incomplete segment.

Two defences are weaker for bundles, as they always were for real video. Slow workers are no longer given only the cheap
renditions. And a worker that offers room and then declines takes four tasks with each of its 16 free offers: 89 tasks
in two minutes, where the test for single renditions allows 62.

`sample-leak` needs 800 guesses, and got 754: tickets that are issued again after a decline break the pattern of offsets
that the guessers read. With 24 slots it got 1,362, and a build that leaks was still caught.

## Figures that leaned our way

| Figure | Leaned because | In a record written by hand: before, after |
|---|---|---|
| `pay_ratio` | Wrong outputs, void tickets and outputs with no ticket counted as value | 0.66, 2 |
| `work_ratio`, `source_copies` | They were divided by refused segments too, so overload lowered them | 0.42, 1.25; 0.67, 2 |
| `gateway_ms_per_segment` | Likewise | 10, 30 |
| `work_ratio` | A run that failed in the engine counted as declined | 1, 1.25 |
| `pay_ratio` | Work on a position that no broadcaster was told of was left out | 1, 1.25 |
| `wait_over_floor` | A floor that was not measured was infinite, so the ratio was 0 | 0, null |
| `bad_per_cheat` | Keys that never cheated lowered the average | |
| `overload` | Capacity was slots, whatever the cores | |

Declined tasks could have gone into `work_ratio`. They cost bandwidth and time but no worker CPU, so they have a target of their own.

Still generous: a wrong output that is listed counts as listed in the waits and in `jobs_per_s`. It shows in `cheats` and `pay_ratio`.

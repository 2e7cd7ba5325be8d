# When to hedge

Replaced in part by [streaming](../gateways/streaming.md) and [rescue](rescue.md).

## The problem

With every job overdue at 2.5 standard deviations, `kestrel`'s p99.9 was 920 ms against a limit of 981. A slower machine has no room for that.
One run cannot show a difference of 20 ms there, so commit `d475c3f` has a model: real dispatchers that share modelled workers, on a fake clock,
360,000 segments in a few seconds. It gave 911 ms, about the lab's figure less the ledger. The next commits remove it and the losers.

## Hedging earlier

Three seeds each. "Spared" is explained below.

| Deviations: top, lower | p99.9, ms | With spared copies | Work | Pay |
|---|---|---|---|---|
| 2.5, 2.5 | 911 to 916 | 894 to 907 | 1.062 | 1.053 |
| **2, 3.5** | 895 to 903 | **880 to 890** | 1.063 | 1.056 |
| 1.6, 3.5 | 896 to 901 | 876 to 882 | 1.068 | 1.063 |
| 1.3, 3.5 | 897 to 898 | 876 to 880 | 1.075 | 1.069 |

I expected each step to gain what it took off the timer. The first column is flat, and with costs that differ fivefold it got worse, from 640 to 790 ms.
A hedge has coins of its own, and they were kept on the job. So one hedge in 18 made a first copy that was only just late wait for a whole second run.
More hedges made more of those.

A copy whose own coins asked for no check is now *spared*, and is listed whatever a later hedge draws. That opened a leak: a checked hedge
means two new copies at once, and colluders who held both would know that the first was spared. So a hedge's check goes to a referee, and any
second copy on a worker ends the sparing.

One 720p job in 1,000 is slow by the scenario's definition, so p99.9 cannot go below the time to notice plus one more run, about 850 ms.

## Round trips

For `uneven-far-workers` I took each worker's round trip out of its learned speed, and added it back to predictions. p99 fell from 635-691 ms to
605-665, p99.9 did not move (1,007-1,023 against 1,009-1,020), and declines rose by a fifth, because near workers were crowded. Not kept.

## Letting the worker say so

The only way below 850 ms is to know sooner. The plan was for ffmpeg to report frames done. On paper that fails: start-up and x264's lookahead
take about a quarter of a run, so a job five times too slow has its first frame about when it is overdue anyway. It was not built.

But a hedge helps only when the machine is at fault, and that shows at once: the process gets too little CPU. The worker reads ffmpeg's
CPU clock every 100 ms, and warns the gateway below half of a core. A false warning is free, so a worker may cause only one hedge in 20 deliveries that way.

With real x264: six channels of 720p on four workers of four cores, and 16 busy loops put on one worker's cores for 3 s of every 10. About 190 segments
a run, old and new alternately:

| | p95, ms | p99, ms |
|---|---|---|
| Without warnings | 2,122; 1,862; 1,868 | 2,450; 2,625; 2,952 |
| With them | 1,748; 1,889; 1,612 | 2,196; 2,511; 2,277 |
| Without, on a second machine | 1,497; 1,563; 1,790 | 1,703; 2,284; 2,705 |
| With them, true warnings not charged, and the worker avoided for a second | 1,600; 1,671; 1,723 | 1,862; 1,795; 2,354 |

p99 was better in five pairs of six, by 110 to 670 ms, and p95 in three. That is less than I hoped for. The median moved between 800 and 1,300 ms from run
to run in both builds, probably with whether renditions ran [together or apart](routing.md#together-or-apart), and that hides a small gain.

In `kestrel` the slow jobs give no sign, as before, since the scenario does not say why they are slow. `kestrel-starved` is the same load with
slow jobs that do. It has not been measured.

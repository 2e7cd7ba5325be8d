# A worker's capacity is measured CPU

## The problem

A slot was one rendition in hand. With whole segments that was one busy core, or so we thought: ffmpeg 5.1 ran four renditions
on one core while they held four slots. With streaming, a rendition is in hand for two seconds at a tenth of a core,
so a count of jobs says nothing. Gateways now state a cost from pixels. That can be wrong by a large factor for a given machine,
and the builtin engine costs next to nothing. So the worker has to correct it.

## What is measured

| Option | Against it |
|---|---|
| The machine's load | It includes other programs, which is good, but does not say what one more segment would cost. |
| Wall time of an attempt | A streamed attempt lasts as long as its segment, whatever it costs. |
| The engine's CPU time over the stated cost | Chosen. It cannot see other programs, or two workers that share cores. |

Because of that blind spot, `tombola dev` now divides the machine between its workers, where each had eight slots, and a worker
with ffmpeg lowers `worker.slots` to the cores that it has. Only attempts that made all of their outputs count: a cancelled
rendition goes on using CPU until its whole process ends.

## How it is smoothed

These are from a small simulation of the estimator alone. The first three columns are the segments until it is within 10%. "Odd"
is the capacity just after one segment at 50 times its cost. "Mixed" is the stated capacity over the true one, at p5, p50 and p95,
when costs are lognormal (sigma 0.3) and a quarter of the streams cost 2.5 times as much.

| Estimator | Start, at 2.4 × | Start, at 0.1 × | Machine slows 2 × | Odd | Mixed |
|---|---|---|---|---|---|
| Moving average, weight 1/8 | 14 | 34 | 13 | 0.14 | 0.79, 1.02, 1.27 |
| Weight 1/4, each sample within 2 × | 7 | 21 | 6 | 0.80 | 0.77, 1.08, 1.43 |
| Weight 1/4, of logarithms | 8 | 12 | 7 | 0.38 | 0.83, 1.16, 1.52 |
| Median of 12 | 2 | 2 | 6 | 1.00 | 0.84, 1.21, 1.53 |
| Mean of 6, each within 3 × of the median | 1 | 2 | 5 | 0.75 | 0.70, 1.04, 1.49 |
| The same, of 12 | 1 | 2 | 10 | 0.86 | 0.78, 1.03, 1.33 |
| **The same, of 24** | 1 | 2 | 20 | 0.92 | 0.84, 1.02, 1.23 |

The median looked like the obvious robust choice, but it overstates capacity by a fifth on mixed traffic: cores are filled by the mean.
The first build had a window of 12. At 24 it is steadier and starts as fast. It follows a change of speed more slowly, but that is
rare, and 20 segments are five seconds for a busy worker with six cores. Samples are weighted by their stated cost, so a short last
segment, which is mostly the start of a process, counts for little.

## Bounds

The ratio stays within 32 times either way. A tighter bound would starve load tests, whose engine is free. At 32, one core holds about
46 ladders of 720p30, which bounds memory only for honest sizes. So there is also a plain limit of 128 MiB of sources for each core.
An idle worker takes any attempt. Otherwise one that had measured a very low capacity could never measure again.

## A source that stops

A worker used to close a link whose payload had stalled for 5 s. Now the silence is between frames, and a frozen gateway would hold its credit just when
its channels move to gateways that need it. So each attempt has 4 s for its next chunk. It is declined as Full. Failed was the first
thought, but a gateway counts that against the worker, so one paused gateway would have blamed its whole fleet.

## The lab

The simulated engine first modelled cancelled renditions as free, and answered each rendition when its own thread ended. The real engine does
neither, and copying it made the model shorter. Busy threads get equal shares, so the same thread ends every chunk last. Only its bursts set the
timer, which wakes a worker once for a chunk and not four times.

The lab still flatters ffmpeg 5.1 a little. A whole 720p30 ladder keeps 2.25 cores busy in the lab, and kept 1.56 to 1.66 busy in four runs of the real engine.

With 300 channels on 40 workers, the lab's workers use 0.58 real cores, where those of 19020d4 used 0.38 beside them on the same busy machine.

## Cheats that use the stream

`idle` used to replace its result with a heartbeat, and then never answered the cancel, which cost it its link. Now the job stays in
the worker's hands, so it acknowledges the cancel and only the deadline on the last chunk finds it. `bluff` and `probe` send wrong chunks.
In a `cheats` of 400 channels and 80 s, withholders were paid nothing, and all three probes were convicted after 5 wrong outputs were published.

`timing` marks a job whose first chunk came sooner, and whose chunks came more evenly, than the median of its last 32. Two faults were planted by hand to see whether it can find anything:

| Gateway | Checked share of the marked jobs, upper bound at 99.9% (3.1% is fair) |
|---|---|
| As it is | 4.7% |
| Sleeps 3 ms in its scheduler at some chunks of checked segments | 6.4%: not found. The sleep delays other channels too, and the machine was busy. |
| Every other chunk of a checked segment seems 20 ms late | 0.6%: found |

The report first pooled all guessers. Against the build that leaks through its books, the pooled rate was 5.1%, and hid the leak that
the ticket readers had found (under 1.8%). So each group now has its own figure.

## Light attempts

A window of 24 attempts let one tenant fill it with one-frame segments, each 85 times its stated cost, and every worker's capacity fell to a tenth. Audio, which costs nothing, did the opposite.
Weighting the mean was not enough, since the median that bounds each sample went by count, and so did leaving the window.
Now both go by stated CPU: the window holds as many samples as say as much as 24 of one weight. Audio and attempts under 0.5 s are left out, since they show only the engine's start.

## Trimmed ladders

After costs were refitted, a simulated lone 240p used 0.26 of its stated cost, and a ladder 0.72. A trimmed fleet then claimed 2.7 times its room, gateways stopped trimming, and `fleet-lost` had gaps.
So narrow attempts may raise the capacity only as far as the widest of late would fill every core. At first only three renditions or more counted as wide, and a network whose ladders have two had no bound.

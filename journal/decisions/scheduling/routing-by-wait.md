# Routing by the wait that a worker would add

## The problem

With enough CPU, [streaming](../gateways/streaming.md) leaves a tail of segments that start again near their end: a worker froze or died, or a cheat was caught. Those wait for one whole transcode,
so it matters where that runs. A worker was chosen only by how full it was. Replays went to workers of half the speed, and took 1,200 ms where 450 was possible.
In `uneven-slow-service`, half-speed workers cannot keep up at all, and still got their share.

## What was built

A worker says how many cores its capacity is spread over. A channel's pace is kept with the speed of the workers that set it. From those and the round trip, the scheduler
works out how long after the segment's end each candidate would finish. The first 100 ms are free, and each 500 ms more counts as much as a full worker.

I also considered learning each worker's speed at the gateway. That sees narrow links too, but a worker that is avoided is never timed again, and each gateway learns alone.

A fifth of `kestrel`'s size, 30 s, one run each, on a busy machine:

| `uneven-slow-service` | Incomplete, of 4,050 | p50, ms | p99 | p99.9 |
|---|---|---|---|---|
| Whole segments, `142d7aa` | 0 | 1,830 | 2,490 | 4,100 |
| Streaming, two runs | 51; 23 | 293; 291 | ∞; 4,010 | ∞ |
| Routed by wait, two runs | 90; 138 | 285; 327 | ∞ | ∞ |
| And a worker may be overbooked by a sixth while the fleet has room | 64 | 321 | ∞ | ∞ |
| And cancelled attempts are measured, with a longer warm-up | 1 | 287 | 1,570 | 2,860 |

**Routing by wait first made it worse.** A worker measured its capacity only from attempts that it finished. One that was too slow to finish any kept the nominal figure, three times
its real one, and so looked like the fastest in the fleet. That was so before, and had only been hidden. It now measures what it made of a cancelled attempt too.

A ladder there takes 2 cores of a worker's 5.4, so a quarter of the fleet was room that nothing fitted. Overbooking uses it, where splitting the ladder would send the source again.

The target, half the p99.9 of whole segments, is still missed. A replay alone takes 1,800 ms there. Segments that a cheat's capture or a late freeze sends back are more than one in a thousand.

## What went wrong after

| Fault | Fix |
|---|---|
| A worker that linked at a bad moment had a round trip of 400 ms for good, and never got a job | Idle workers that seem far are timed again each second, and progress lowers the figure |
| A newcomer's nominal capacity made it look 32 times slower than workers on the builtin engine, so it was never measured | Its first three attempts are routed as if it were average, and one more after each idle minute |
| With whole segments every wait is past the free 100 ms, so the worker that was 1 ms farther never won | Waits within 50 ms are a toss-up |
| All of a lost worker's segments went to the one idlest worker, and took 1,100 to 1,400 ms | An attempt that is catching up counts against its worker, whatever credit it holds |

The second and third made a test wait for ever for a cheat that never got a job. Each is the same mistake: a score with no noise starves whoever is slightly worse.

## Fewer chunks, which lost

Each chunk wakes a worker, so `b4d2582` held input back for up to 750 ms from a worker that would still catch up. `kestrel` then needs six messages in place of nine. `dbfe285` removes it.

| A fifth of `kestrel`, alternately | Workers' cores | Gateways' cores | Cancelled | p99, ms |
|---|---|---|---|---|
| Each chunk as it comes | 1.95; 2.11 | 1.79; 1.98 | 0.004; 0.005 | 130; 135 |
| Held back | 1.81; 1.71 | 1.94; 1.82 | 0.009; 0.011 | 149; 149 |

It saved about 6% of the whole run's CPU, and doubled the needless hedges. Real video is too slow to be held back at all, so only the simulation would have gained.

## Not built

- **A shorter grace on a silent link** would find a freeze about 60 ms sooner. But a worker that has lagged has its coins flipped again, so one needless hedge in five then waits for a referee.
- **Priority for a replay** inside the worker would save about 100 ms of its 500. An unprivileged process can only lower the others' priority, which also yields them to every other program.

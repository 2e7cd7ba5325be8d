# A full fleet sends channels away only on proof, and only as many as it must

This changes the two thresholds of [the plan for a full fleet](steady-full-fleet.md).

## The problem

The engine carries up to 1.4 times plain ffmpeg's channels. `real-video-capacity-large` kept only 1.07 to 1.20 times as many whole, and 83 to 95% of those that it admitted.

## Where the cores go

The lab now records each run of ffmpeg, and reports `busy_cores`. This is one run before any change: 20 EPYC cores and ffmpeg 9.0.2, with 0.02 cores stolen.
Plain took 1.37 cores at 720p30 and 2.41 at 1080p60, and the engine's ladders 0.83 and 1.57. So a core of ladders is worth 1.61 of plain's.

| Use | Cores | Times plain's channels that are left |
|---|---|---|
| All, if only ladders ran | 20 | 1.61 |
| Checks on workers | 1.35 | 1.50 |
| The referee | 0.42 | 1.47 |
| The workers' processes, ffmpeg's exits and the kernel | 0.49 | 1.43 |
| Idle | 1.93 | 1.27 |
| Ladders of a channel that came in late | 0.58 | 1.23 |
| **Ladders of whole channels** | **15.2** | 1.24 as measured |

No hedge ran, and one ladder in 460 was split. Checks were 6% of the jobs, as the rules ask. So only idle cores can be won back, and 1.3 needs 16.2 cores of ladders.

## What the traces showed

Six runs logged the plan ten times a second, and every admission, trim and eviction.

| Finding | Size |
|---|---|
| The host's speed drifts, with almost no stolen time | A worker's capacity moved by 10 to 12% within a minute in most runs. One channel is 4 or 8% of this fleet |
| A half-empty machine looks faster | Capacity fell by 4 to 14% as the fleet filled, so the last channels were let in on a wrong figure |
| Newcomers left on the estimate alone | At a load of 0.95 for 3 s. The cores are full at about 0.985, and one run carried 0.97 to 0.99 for 20 s with every channel whole |
| Three things answered one shortage | The plan's surplus, a trim, and each gateway's own cut for the delay. At a load of 1.02 five channels were sent away in 2 s, and the load fell to 0.81. Two would have done |
| A channel that got in late counts as not whole | Its refusals before that count. In one run that was the only loss |

| Admit to; safe to | Ladders of whole channels, cores | Idle | Admitted that were whole | 720p30 ladders' p50 and p99 on the worker, ms |
|---|---|---|---|---|
| 0.90; 0.95, as before | 15.2; 15.7 | 1.9; 2.1 | 94; 94% | 136, 1,321; 75, 521 |
| 0.90; 1.00 | 14.9 | 2.2 | 88% | 114, 841 |
| 0.86; 1.00, on a host that slowed | 13.5 | 1.4 | 70% | 211, 1,385 |
| 0.94; 1.04 | 16.6 | 1.1 | 100% | 172, 1,256 |
| 0.98; 1.04 | 10.4 | 0.8 | 50% | 239, 1,828 |

These are single runs, and the host's drift is larger than most differences. They do show that the last idle core is not to be had, and that a fuller fleet waits longer.

## What was built

- Channels are admitted to a load of 0.92. A large fleet already was, by its credit.
- Under a load of 1.05, newcomers leave only once segments have waited for room for 6 s. Until then a ladder may overbook a worker.
- If their leaving is enough, nobody is trimmed and no gateway cuts by itself. If they are still there after 4 s, the old steps follow.
- A segment that had found room, and was queued again in the same tick, counted as having waited for ever. That cut every ladder to its lowest at once. It showed only on starved cores.
- The report has `whole_since_admitted` beside the old share, which is unchanged.

## What lost

| Idea | Why not |
|---|---|
| Bearing waits for room of up to 0.8 s at any load under 1.05 | In simulation the fleet then stood at 0.95 to 1.04, and lost 9 channels in four runs, where the old rules lost 6. Every channel waited longer |
| Admitting nobody once the fleet has been full | It would raise the old share, by leaving real room unused |
| A cheaper start | On a Xeon, clearing ffmpeg's 75 MB took 5% of a busy worker. Only a lasting process avoids that |
| One coin for a ladder's checks | It saves a third of the checks' CPU, and a cheat would publish four times as much |

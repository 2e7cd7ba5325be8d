# Where a full fleet's cores go, and a fuller plan that lost

[The plan for a full fleet](steady-full-fleet.md) stays as it was. The targets of 1.3 and 98% are missed.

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

## The design that was tried

It is in [a patch](evicting-on-proof.patch), and was in the main line for an hour.

- Channels are admitted to a load of 0.92. Under 1.05, newcomers leave only once segments have waited for room for 6 s.
- While they leave, no gateway cuts by itself, and ladders are trimmed only for what that will not save.

Old and new ran in turn. The first three pairs showed that **the scenario did not offer what it said**. The lab timed plain ffmpeg on the whole machine, so it offered 1.1 to 1.4 times what fits, and two runs carried every channel with 2.3 cores idle.
The likely cause is that a ladder costs more when all 32 cores are busy. It is now timed on the workers' cores, and the next three pairs were offered 1.5 to 2.0 by the later measure. They also had the patch's second half.

| | Over plain in real time | Admitted that were whole | The same, from their admission | Cores stolen |
|---|---|---|---|---|
| Too little offered: old | 1.11; 1.32; 1.11 | 82; 100; 85% | The same | Under 0.01 |
| New | 1.24; 1.28; 1.03 | 100; 100; 78% | The same | Under 0.01 |
| Overloaded: old | 1.03; 1.12; 1.25 | 78; 94; 76% | 89; 100; 100% | 0.09; 0.22; 0 |
| New | 1.02; 1.01; 1.07 | 67; 88; 77% | 81; 100; 95% | 0.01; 0.01; 0 |

The new plan was behind in five pairs of six, so it was taken out. No run had a gap or a finding. Its parts were not run one by one.
I had taken one good run at 0.94 for a gain, where the host had only sped up. The median wait at 720p30 was 118 to 285 ms in the overloaded runs.

Every overloaded run, old or new, was harmed in the same way. Capacity fell by 7 to 20% within 15 s of the fleet filling, the load reached 0.93 to 1.06, and a backlog of up to 3 s followed. Two to six channels then left, and came back one by one.
**So the next thing to try is the first admission, and not the eviction:** past a load of about 0.75, admit one channel only after the meters have seen the last. The fleet's remaining loss is the host's drift.

## What was kept

- The account of cores, `whole_since_admitted` beside the old share, and the offered load.
- A segment that had found room, and was queued again in the same tick, counted as having waited for ever. That would cut every ladder to its lowest at once. It showed on starved cores.

## Other ideas

| Idea | Why not |
|---|---|
| Bearing waits for room of up to 0.8 s at any load under 1.05 | With admission to 0.93, in simulation, the fleet lost 9 channels in four runs, where the old rules lost 6. Every channel waited longer |
| Admitting nobody once the fleet has been full | It would raise the old share, by leaving real room unused |
| A cheaper start | On a Xeon, clearing ffmpeg's 75 MB took 5% of a busy worker. Only a lasting process avoids that |
| One coin for a ladder's checks | It saves a third of the checks' CPU, and a cheat would publish four times as much |

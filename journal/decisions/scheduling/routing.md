# Routing and the tail

Replaced in part by [routing-by-wait](routing-by-wait.md).

## The problem

In `kestrel`, one 720p job in 1,000 is slow and a worker freezes every second. That is about 0.15% of segments, so the 99.9th
percentile lies among the jobs that had to run again, and is set by how soon the gateway gives up on the first copy. 1.8 times
the floor is 981 ms, which leaves about 560 ms to notice.

## What was built

A run's time is predicted as channel cost × worker speed × length. Each miss is shared between the first two by how uncertain each is,
as in a Kalman filter, so a new channel on a known worker does not spoil that worker's record. A run is overdue some standard deviations
past its prediction ([how many](hedging.md)). A busy worker pulses after 140 ms of silence, and loses its jobs after 230.

## The policies, measured

Commit `8b12292` has each rival behind a variable, and the next commit removes them. One run each of `kestrel` for 36 s, 108,000 segments,
on 32 cores that also ran a second scenario. Differences under about 50 ms at p99, and all those in gateway CPU, are noise.

| Policy | Incomplete | p50 | p99 | p99.9 | Longest stall | Sends of a source | Worker cores |
|---|---|---|---|---|---|---|---|
| **Prediction and signs of life, renditions apart** | 0 | 439 | 604 | 968 | 315 | 4.5 | 7.5 |
| Prediction alone | 0 | 433 | 661 | 1,090 | 1,430 | 4.5 | 7.3 |
| The default, with renditions together | 0 | 424 | 610 | 973 | 271 | 1.6 | 5.7 |
| Livepeer's: keep one worker for all four, retry after 8 s | 119 | 426 | 898 | ∞ | 5,010 | 1.5 | 5.7 |

Livepeer's policy is modelled inside this gateway, with our checks and tickets. It is not Livepeer's code. Its retry comes after
the 6 s, so each stall is a missing rendition. A run with signs of life and no hedges was spoilt by
[the collapse](../overload/falling-behind.md) and was not repeated.

**Signs of life stay.** They cost little once a pulse is sent only after silence, on a link that has a task. Pings from the gateway
would be two messages in place of one, and were not built.

## Together or apart

| | Together | Apart |
|---|---|---|
| `full-bitrate`, sends of a source | 1.30 | 4.25 |
| Gateway CPU for a segment | 9.6 ms | 12.0 ms |
| p99.9 (2,000 segments) | 574 ms | 594 ms |
| Real x264, CPU for 2 s of 720p ([method](../transcoding/engines.md)) | 1.05 s | 1.90 s |
| Real x264, wall time | 1.05 s | 0.71 s |

So it is chosen for each segment: together from 256 KB, unless that has been taking over 1.5 s and apart is faster. I expected
together to hurt the tail on small sources, since a frozen worker then holds four jobs and slow workers cannot be kept to the cheap ones.
It did not show in one run. Small sources stay apart because a real encoder finishes sooner that way.

`79e6390` sent small ones together too, wherever that had not proved slower, and the next commit takes it out. Side by side on `uneven`, workers' CPU fell from 2.33 cores to 1.79.
Gateways saved nothing (2.19 and 2.23), since fewer sends were offset by more reports of room. p99 rose from 540 ms to 583, and p99.9 from 905 to 935.

Two gateways that share a worker both saw its four free slots, and 3.8% of jobs were declined, each wasting a source. A worker that
gets bundles now says when its room has changed by three: 1.3% declined, and 1.43 sends became 1.32.

## What the uneven scenarios found

| Scenario | Seen | Cause | Change |
|---|---|---|---|
| `overload` | 3,737 gaps, 9 s to recover | Jobs waited until they could no longer make 4 s, so every segment took 4 s and a backlog stood | After 3 s of backlog, top renditions wait 200 ms at most. No gaps, and recovery within the second. |
| `overload` | One decline for each job | Three gateways raced for each freed slot | A worker says when an offered slot has gone: 0.5 to 0.6. Still wasteful. |
| `uneven-same-instant` | p50 1,250 ms | Top renditions queued last, though they take longest | They queue in order until there is real overload. |
| `uneven-operator-stall` | A job held 425 ms | It moved to an idle worker of the same frozen operator | A stall makes every sibling answer a ping first. |
| `uneven-slow-service` | 15 of 9,000 incomplete | A hedge sent at 2.4 s ended at 4.2 s, after the decision at 4 s | A run that is on time is awaited until 5.2 s. |

A burst and an overload look alike for the first second. They are told apart by time: a burst is gone before the next segments come.

Far workers remain the weak case. A worker never queues, so a full one is idle for a round trip after each job, and a fleet 85 ms away
has about three quarters of its slots. `uneven-far-workers` then has barely enough, and lost top renditions in two runs of three.

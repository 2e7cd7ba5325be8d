# The scheduler's part of the tail

Replaced in part by [freezes](freezes.md).

## The problem

On `half-kestrel`, an earlier trace put half-speed workers at the 99th percentile, and frozen workers in 69% of the slowest 0.1%: 200 ms to notice, and 500 to run again.
The floor for a rerun is its top rendition, 400 ms, so only *fewer* segments waiting for one can move p99.9.

## Each change in the lab

An eighth of `kestrel` for 80 s on 8 cores, four runs each, before workers put urgent work first. Each row adds to the one above. A run has only 30 segments past p99.9.

| | p50, ms | p99 | p99.9 |
|---|---|---|---|
| Before | 48 to 52 | 132 to 161 | 256, 307, 313, 339 |
| Lag in mid-segment is forgiven, and slow workers get segments last | 50 to 53 | 122 to 145 | **358, 476, 478, 515** |
| A late rerun is split | 51 to 53 | 128 to 190 | 400, 449, 460, 460 |
| A freeze is noticed sooner | 51 to 64 | 131 to 272 | 329, 406, 472, 480 |
| Lag is forgiven only in a busy fleet, and a rerun looks at 32 workers (three runs; two on noisy hosts) | 48, 55, 56 | 112, 148, 214 | 241, 303, 368 |

I had put two changes in the second row because I took the first for harmless. It was the whole loss. One job in 1,000 is five times slower, and the allowance hedged it just too late to catch up.

## Each change by itself

The lab is too noisy for that, so I drove two real schedulers against 100 simulated workers with shared cores, freezes and slow jobs, on a pretend clock: 135,000 segments a row.
It has no gateway, ledger or network, and was thrown away.

| | p99, ms | p99.9 | |
|---|---|---|---|
| All, with 12 choices for a rerun | 109 | 184 | |
| Without the handicap for slow workers | 119 | 194 | Kept |
| Without the split | 109 | 194 | Kept. p99.99 goes from 669 to 609 |
| Heartbeats at 140 ms | 109 | 179 | A busy worker's progress comes often enough to set its allowance |
| 30 choices for a rerun | 109 | 154 | Taken. It was the largest gain, and the cheapest |
| 6 choices for every segment | 109 | 164 | Not taken: a worker that overstates its room would win twice as much |
| 100 ms of grace for a chunk, not 150 | 109 | 159 | Not taken: real video jitters, and I did not measure it there. At 60 ms the work ratio rose to 1.07 |
| Workers put urgent work first | 69 | 104 | The largest of all, and the worker's |

With shorter last chunks, the allowance for lag by itself took p99.9 from 154 to 268 ms. Scaled to the channel's pace, and given on any worker three quarters full, it still took 139 to 209.
Given only where under an eighth is free, it costs 0 to 10.

## Slow, compared with whom

I first called a worker slow against those on which the channel had been timed. One worker that claimed a hundred times its speed would then have made all others slow, and been in every draw.
The yardstick is the median worker.

## Noticing a freeze

A fixed 230 ms had to suit the worst machine. Each worker is now allowed its own longest recent silence and one heartbeat, from 140 to 230 ms.
A margin of 50 ms gave false stalls, since a pause can begin a whole heartbeat after the last message. The cost shows on lossy lines: TCP resends a last packet after 200 ms or more,
so one lost there loses the segment to a rerun. A link that has done that once is allowed more.

## Where it ended

With workers that put urgent work first, three runs gave 42, 46 and 53 ms at p50, 114, 120 and 183 at p99, and 255, 278 and 385 at p99.9.
The target of 218 ms is missed, and the released build had 294 to 345 in this scenario. Nearly all that is left is reruns. A freeze is noticed in about 140 ms,
but the top rendition then takes 500 to 900 ms where it would take 400 alone, because a worker gives its cores first to segments that are about to end.

## The stages, at `3e7337a`

Where the time goes in `half-kestrel`, as the mean ms of segments near each quantile in one run. The least possible is an estimate.

| Stage | p50 | p99 | p99.9 | Least possible |
|---|---|---|---|---|
| The last chunk reaches the worker, after any rescue | 1.5 | 6 | 5 | 0.2 |
| Compute | 40 | 86 | 202 | 7 |
| Checks, copy and commit | 7 | 21 | 29 | 0.8 |
| The reader sees it | 0.4 | 5 | 24 | 0.04 |

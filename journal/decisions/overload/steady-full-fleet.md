# A full fleet that keeps its channels whole

Replaces the budget in [trimming](../scheduling/trimming.md).

## The problem

Offered 1.5 times too much, `0855db6f` spent 29% of its workers' CPU on channels that were not whole. About 20 trimmed segments in 466 spoiled five channels of fifteen.
Traces of each attempt, and of each gateway's readings, showed four causes.

| Cause | Why it spoils channels |
|---|---|
| A gateway took its credit for its room | Credit shows what others hold, and not what they have trimmed or queued. So one gateway's shortage looked like room to the next, which admitted more |
| Each gateway trimmed its own newest channels | With four gateways a shortage of one ladder cost four channels |
| A wait of 150 ms for room cut the budget by 20% a second | In a fleet of eight or twenty cores, two checks at once cause such a wait. The cut took 2 s to show, so it went far too deep |
| A worker counted all of its cores | Its own process, a referee beside it and the host took 5 to 10%, which was all of the slack |

## The designs

| Design | What it is |
|---|---|
| Admit less | The old controls, with 10% less admitted |
| Seats | A worker promises to take every segment of a channel while its seats' and its checks' measured CPU is under a share of its cores. It takes the newest seat back after three late segments. Nothing is trimmed |
| **One plan for all gateways** | Below |

The first two are in [a patch](steady-full-fleet.seats.patch) against `0855db6f`, as `X_SLACK` and `X_SEATS`.

## The plan

- **Gateways report to each other**, in the readiness that they already ask for four times a second. A report has the cost and rank of its channels, in at most 16 groups. From those each gateway finds the same load and the same order.
- **Two thresholds.** Channels are admitted to 0.90 of the capacity, and stay whole to 0.95. Past that for 3 s, the network's newest newcomers leave.
- **A cut is computed, and not searched for.** Waits still start it. They deepen it only past 1.2 s, or at once if half of the channels are trimmed anyway.
- **A channel that the plan has room for may overbook a worker** while the fleet is overbooked by up to a ladder. Past a load of 0.8, lag alone buys no hedge.
- **A worker measures the cores that ffmpeg can have**: what it used, plus what was idle. That lowers its capacity by a tenth at most, unless it is also behind.

The peak of the credit, the peak of the capacity, the slack for reruns, admission's smoothing of the credit and the budget's rise with free credit are gone.

## Wrong guesses

| Draft | What happened |
|---|---|
| A worker's cores as a mean over 3 s | A compiler's burst of 2 s lowered the capacity for 10 s, which itself made segments wait. 5 of 9 channels were whole. It now takes the upper quartile of 4.5 s |
| Gateways compete if their loads are alike | When capacity falls, every report is out of date for a moment, so each gateway trimmed alone. The test lost 12 channels of 33, where 8 were enough. Likeness now goes by the busy share over 10 s |
| A newcomer that is sent away stays away | It redialled another gateway, which saw its listed segments and took it for an established channel that moves. Gateways now tell each other such names |
| Let the target rise past 0.95 while credit is free | Credit is free for a moment after each deep cut. The target stuck at 0.99, and waits crept from 90 to 610 ms |
| Only whole channels may overbook | A stuck job's hedge then found room only on a second withholder: a gap in 3 seeds of 16 |

## The backlog of a lost fleet

With 6 workers left of 30, the lowest renditions take 92% of them. The loss leaves about 1.3 s of work, and 8% to spare clears half of that in time. No order of work helps.
Cancelling top renditions frees nothing on a real worker, whose ffmpeg goes on making them. So for the first 6 s of a shortage, a referee that is under half full takes trimmed segments that have waited.

| Longest wait from 6 s after the loss, in 8 seeds | ms |
|---|---|
| Before | 1,400 to 2,020 |
| The new plan | 1,350 to 1,620 |
| Referees redo only lost jobs | 580 to 1,410 |
| **Referees take any that has waited** | 90 to 150 |

The test's referee is as large as five workers. A smaller one helps less.

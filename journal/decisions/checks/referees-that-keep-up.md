# Extra work goes only to referees that keep up

## The problem

On 155 machines at real sizes, 4,781 segments were incomplete in the 30 s after sixteen workers began to cheat, though all were banned within a few seconds. Referees made 36% of the results near the p99.
[One hearing for a segment](one-hearing.md) did not explain so long a tail.

So the scheduler's model got workers' links. It then showed the same: calm until the cheats turn, and afterwards a collapse that does not end.
A referee's credit is its CPU, but at real sizes its link fills first. 3% of segments wait for a referee, and three rules answered a late one with more sources:

| Rule | What it did when all referees were late |
|---|---|
| A job that lags is hedged, out of 4% of all jobs | Referees have 0.75% of the jobs, so that bounded nothing. One job ran on five of them |
| An output whose check runs out of time becomes a doubt | Each lost rendition sent its source once more, and after 30 s to every ledger node |
| A cancel that has no answer in 1 s calls for a referee | A referee's own cancel waited behind a source. The second referee was cancelled when the first answered, and so on |

The first push came from a fourth rule. Checks that start late went to an idle referee, and an accusation starts them for all that both parties have in hand.

## The change

A gateway remembers for 10 s whether each referee's last attempt lagged. One that did is passed over.
A repeat, a doubt about video that nobody saw, or a check that a worker could make goes only to a referee that keeps up: one that was on time, or is untried while at most one is late.
A referee's cancel is waited for unless there is such a one. Late checks of all but small sources stay with workers. A job's first run on a referee is never held back.

## Each part by itself

The model, with a third of `kestrel` at 1.5 MB on 50 gateways. Its four referees' links have 200 Mbit/s, and are 45% full when calm. The figures are for the 10,000 segments after six cheats turn. Calm, the p99 is 33 ms and referees get 310 sources.

```sh
go test ./internal/lab/fleet -run Model -v -scenario kestrel -set "warmup_s=6 duration_s=20 window_s=10 seed=1 \
  network.gateways=50 channels.main.count=2000 channels.main.bytes=1500000 operators.count=50 \
  workers.normal.count=235 workers.slow.count=27 workers.turncoats.count=6 workers.turncoats.from_s=10 \
  faults.freezes.every_s=3 faults.deaths.every_s=15 \
  links.r.on=[all-referee] links.r.down_mbit_s=200 links.w.on=[all-worker] links.w.down_mbit_s=1000"
```

| | Incomplete | p99 of the whole ones, ms | Sources to referees |
|---|---|---|---|
| Before | 188; 178; 195; 196 | 2,640; 2,380; 2,600; 2,210 | 970; 942; 968; 980 |
| One hearing, which all below have | 119; 111; 180; 162 | 2,340; 2,630; 2,390; 2,390 | 912; 898; 966; 959 |
| Only: no late checks on referees | 113 | 2,490 | 941 |
| Only: doubts wait | 89 | 2,510 | 919 |
| Only: no repeats while referees are late | 8 | 1,440 | 571 |
| All but the rule for late checks | 0; 1; 4; 0 | 340; 1,480; 1,530; 483 | 466; 582; 586; 472 |
| **All** | 0; 2; 0; 1 | 153; 723; 273; 908 | 360; 493; 362; 511 |

The rows with one figure are from [a draft](referees-that-keep-up.trials.patch), which judged all referees together. That would not have hedged onto the one healthy referee of three.

## With real processes

`cheats` and `cheats-nearest` for 100 s on 16 quiet cores each, in turn with `1dcd928f`. The new build has this change, one hearing, and a day of other fixes. No honest worker was convicted, and every audit was clean.

| | Keys caught of 60 | Of them colluders, of 10 | Wrong outputs listed | p99.9, ms | Evidence, MB |
|---|---|---|---|---|---|
| `cheats`: `1dcd928f` | 36; 39; 39 | 1; 3; 2 | 129; 189; 153 | 646; 636; 646 | 7.4; 9.0; 7.8 |
| New | 39; 37; 38 | 2; 1; 0 | 208; 112; 93 | 374; 376; 414 | 2.0; 1.7; 1.8 |
| `cheats-nearest`: `1dcd928f` | 44; 46; 45 | 4; 9; 8 | 204; 254; 299 | Refusals; 659; 628 | 11.9; 12.0; 9.8 |
| New | 41; 43; 44 | 3; 5; 5 | 203; 314; 247 | 677; 746; 718 | 2.1; 2.0; 2.1 |

Fewer colluders were caught. That is 16 keys against 27, which chance explains one time in eight, or one in three if they fall in pairs. No coin has changed.
A smaller run of each was traced job by job. Referees drew none of the 51 jobs of which colluders held both copies in the release, and 1 of 25 in the new build, where 5% are due.

A later trial had more events: 40 colluders next door among 80 workers, and 200 channels for 58 s on four shared cores. Both builds caught all 40 in each of three runs, and convicted no honest worker.
Until then the release listed 185, 265 and 185 wrong outputs, and the new build 180, 230 and 250. So a colluder's risk for each wrong output is the same. That does not show how often both copies go to colluders when they are few. The new build's first run had 347 of 5,000 segments incomplete, which was not traced.

On 155 machines, with these and other changes, none of 360,000 segments was incomplete. The evidence fell from 742 to 163 MB, and the calls to convict a cheat from 10.5 to 2.6.

## Small sources

I first deleted the rule for late checks outright, and took its cost for slight. With sources of 8 KiB, where no link fills, it was not: such a check takes about 100 ms longer on a random worker.
On 32 quiet cores `kestrel` then had a p99.9 of 456, 406 and 304 ms over 50 s, where the two whole runs of `1dcd928f` had 331 and 346. Checks were 25 to 31% of the results near it, against 8 to 11%.

So a source of up to 64 KiB may still go to an idle referee. In the model of `half-kestrel`, on four seeds, that took the p99.9 from 87, 207, 137 and 195 ms to 102, 107, 110 and 112.
It does nothing for video of over 256 kbit/s, so it helps the lab's load more than any real one. The referee's measured rate would be the better test, but a starved gateway reads from its buffers and overstates that.

## What is left

In those three runs of `kestrel`, the p99 of the 10 s after the turn was 1.67, 1.59 and 1.36 times the mean of the other windows, for a target of 1.5. `1dcd928f` had 1.55 and 1.83. In the model the scheduler alone makes it 1.17.
The median rises too, so the rest is probably CPU or disk on a machine that is 88% busy. The turn also falls on the first draws, 60 s into the load.
One run at half the size, with the turn 22 s earlier, did not separate the two: 86 ms before it, 157 and 149 after it, and 97 to 170 later. Other work shared that host.

Each party to a dispute has about eight segments in hand, which must all be checked. Each of those checks draws a referee for 5% of its four jobs, so 18% of them send a source.
One coin for the whole attempt would send a quarter as many. But a colluder could then spoil four renditions at the risk of one, so it was not built.

A result that has lagged draws a referee for 5.5% of its jobs, and nothing bounds how many lag. With every worker's link at 70 Mbit/s, that was a third of the referees' sources, and 311 of 20,000 segments were incomplete.
[A trial](referees-that-keep-up.late-results.patch) gave such a job to another operator if no second worker had had it. That left 252 if it did so only while no referee had room to spare, and 204 if always.
That is too little for trading a referee's check for a worker's, so it was not kept.

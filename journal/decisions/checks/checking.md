# Checking

## The problem

A cheat's wrong output is well-formed, so only running the job again finds it, and that must cost under a tenth more work.
Belenkiy and others (*Incentivizing Outsourced Computation*, Brown CS-08-05; I could read only its abstract) set out the two ways:
the boss checks at random, or hires two contractors, and fines make honesty pay. We use both: other operators are cheap and many,
and referees are the boss. They also propose a bounty for the contractor who catches a cheat. We have none, because a group that
can gain from a conviction has a reason to stage one.

## Alongside or afterwards

One run each of `kestrel` for 36 s at commit `8b12292`, on a shared machine:

| The second run starts | p50 | p99 | p99.9 | Work |
|---|---|---|---|---|
| **Just after the first is sent** | 439 ms | 604 ms | 968 ms | 1.081 |
| When the first has returned | 436 ms | 928 ms | 1,770 ms | 1.079 |

One segment in twenty has its 720p checked, so afterwards puts two service times into the 99th percentile, and misses both targets.
It does leak less: colluders never know that they hold both copies while there is time to act. Alongside was chosen, and the referee's coins
cover that. Only a result that came too fast is checked afterwards.

## Colluders

With referees on 0.5% of jobs, ten colluders who cheated only where they held both copies published 43 outputs in 60 s and were
never caught. But that is the only place where they are safe, and it is 5% of all jobs. Referees now also run 5% of the jobs that ran
twice: a quarter of a percent more work, and eleven times the chance of a catch.

A run of 90 s was still too short to show it. In the next one they cheated on 16 jobs and were not caught, which happens two times in five,
although each such output loses about 170 jobs' pay in expectation. The scenario now lasts 600 s, with the same workers and limits: about 100 tries
for colluders and 70 for guessers, so that one run in 50 should miss by chance. Raising the rate until it passed would have bought nothing else.

## Workers that deliver nothing

An oversized reply used to be dropped with its link, unread, and its sender lost nothing. But its receipt comes first and is signed. It is now
compared with the output that another worker makes, and goes to a referee if they differ. My first version disputed it at once, like a malformed
output. Then a worker could sign the right hash, send the wrong bytes, and cost the referees two runs at no risk.

On a starved machine, idle workers ended 33,526 ahead. Any run that had begun before a stall of the gateway's own was paid and not held against
its worker, however long it then stayed undelivered. My first cure for that [broke P8](../payments/unread-results.md). Such a run is now paid only near a long lag, or if its worker has been delivering.

Otherwise a worker that takes jobs and stays silent ends at 0, so `net_gain < 0` cannot hold for it. The gateway sees the same messages from it
as from an honest machine that is too slow, and P8 forbids taking from that one. Three ways round it were weighed and not built:

| | Why not |
|---|---|
| A fine for each job not delivered | It falls on honest workers behind a bad link. |
| Signed hashes of partial output | The idle worker signs none, and is back at 0. |
| A fee to join | It makes the figure negative for everybody, and deters nothing. |

## Leaks

- **Books.** Separate books for second runs are not enough. Two colluders who hold neighbouring tickets of one such book know that nothing
  sent between them was checked. Random padding does not help, since a small gap still proves it. The books are cut from 16 lanes at
  random. This came from reasoning; the lab's guessers do not use it.
- **A bug that a test found on its first run.** A copy sent to check a worker on probation had no flip of its own, and could be listed alone
  if it came back first. Its holder can tell such a copy from its book, so that was a safe place to cheat. A second copy is now never listed alone.
- **Slowness.** If a referee's output were listed as soon as it came, a cheat could dodge every spot check by being a little slow. The
  job waits for the worker until it is overdue.
- **After a ban.** The audit of `uneven-far-workers` found a wrong output listed though another result had been delivered for the job. That other
  result was a convicted worker's and had been dropped; its replacement came from a second cheat, and was not sampled. A replacement is now always checked.
  One run of `kestrel` before that change had a finding of the same shape, two cheats on one 240p job just after a ban. Its record was not kept.

## The price cap

Checks were meant to run whatever the cap. Then a worker could ask any price and be paid it for checks. A check that finds nobody within
the cap goes to a referee instead, unpaid.

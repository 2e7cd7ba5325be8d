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

## A cancelled copy that does not answer

If it had the whole source, its job gets a spot check: at once if its worker is silent or its link has ended, or else after 1 s.
When no referee has room, the check becomes a second attempt. That copy's link is then ended after 1 s, and its result is asked for once the listing is decided.

## Every rule that hides the sample

- A job is sent first, and its coins are flipped afterwards, by ChaCha8 under a secret seed from `crypto/rand`.
- A check runs alongside, and is sent each chunk after the first worker is. It never slows that worker's chunks.
- Only receipts are compared. A wrong chunk has no effect that its worker could see before it has signed.
- A worker that waits past its time, and is not cancelled, learns that no referee has its job. So its coins are flipped again.
- Every copy that could be listed alone has its own flip, hedges too. Losing a copy never waives a check.
- Second attempts are paid from their own books, bought ahead, so they leave no gaps between the offsets of first attempts.
- Those books are cut from up to 16 lanes at random, so two neighbouring tickets do not show that no check came between them.

In the scenario `sample-leak`, two groups of workers each pool all that they see, and mark the jobs that look unchecked. Once a group's own checks
are taken out, another worker should have run 3.1% of those. It was 3.4% (52 of 1,544) for the group that reads tickets, and 4.1% (72 of 1,738) for the one
that times chunks. Against a build that pays checks from the same book, the first group's rate is under 1.8%. `go test ./e2e/lab -run 'Leak'` runs both, at 99.9% confidence.

## Each strategy, measured

One run of `scenarios/cheats.yaml`, on 22 cores of an AMD EPYC that other work shared: 2,000 channels for 600 s, on 360 honest workers and 60 cheating keys. A bond at the usual rate was 400,000.

| Strategy | Keys | Convicted | Tried | Published | Pay less bonds lost |
|---|---|---|---|---|---|
| Always wrong, from the start | 3 | 3 | 20 | 0 | −1,200,000 |
| Always wrong, once trusted | 3 | 3 | 31 | 14 | −1,200,000 |
| One job in ten, once trusted | 3 | 3 | 12 | 7 | −1,200,000 |
| Once trusted, and again under new keys | 8 | 8 | 84 | 36 | −3,200,000 |
| Random bytes | 2 | 2 | 18 | 0 | −800,000 |
| Answers at once | 2 | 2 | 24 | 12 | −800,000 |
| Replays another result | 2 | 2 | 7 | 0 | −800,000 |
| Oversized replies | 2 | 2 | 4 | 0 | −800,000 |
| Lies only as the second copy | 3 | 3 | 4 | 0 | −1,200,000 |
| Colludes where it holds both copies | 10 | 3 | 105 | 51 | −1,195,594 |
| The same, at a lower rate and claiming 1,000 cores | 2 | 1 | 40 | 38 | −358,372 |
| Cheats where the job looks unchecked | 4 | 3 | 62 | 56 | −1,197,732 |
| Sends a wrong chunk, and watches for a reaction | 3 | 3 | 96 | 1 | −1,200,000 |
| Guesses the sample from the timing of chunks | 3 | 3 | 22 | 16 | −1,200,000 |
| Does nothing | 2 | 0 | 196 | 0 | 0 |
| Endless replies | 2 | 0 | 127 | 0 | 0 |
| Sends wrong chunks, and never signs | 2 | 0 | 213 | 0 | 0 |
| Claims 1,000 cores, and offers none | 4 | 0 | 0 | 0 | 0 |

## A referee's two runs

For a dispute it runs the job alone, and then beside the renditions that the worker made, so that the conditions differ.
It convicts only if both runs agree, their output passes the structural check, and the source has no damage.

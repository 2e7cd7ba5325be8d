# Two workers that overstated their speed got a channel's jobs and all their checks

Found by a model-run test of hostile workers.

## How it showed

Two keys of 32 said that they had one core with the capacity of 1,000. They held both copies of 90 to 100% of the jobs, so only spot checks could catch them.

## The cause

A channel's pace recorded the claimed speed of the worker on which it was timed. Beside a boast, every honest worker looked too slow. A slow worker used up none of the few random choices, so the search ran through the whole pool to the liar, for checks as for first attempts.

## The fix

A pace is never taken as timed on more than the median speed, so the median worker always suits a channel. A bound of twice the median would not do: on a source that takes over half of real time, it still makes every honest worker unsuitable.

A check goes to the first worker, in random order, that has room and nothing against it. No score is compared, so neither speed, credit nor rate attracts one.
Keys are cheap at a low rate, and enough idle ones move the median. So at most three workers are passed over for looking slow, which bounds a liar's share at four times its due.

The test of that case first found 24%, not 13%: a checker that did not suit led to a second draw, among overbooked workers. A check now has one draw.
A wholly random checker also put a fleet in which everything is stuck just over its budget of tasks, 2.2516 for each job against 2.25. A worker that the gateway sees lagging is now passed over.

The run that showed it gives the pair 2% of the jobs.

## Tests

`TestOverstatingWorkersDoNotAttractChecks` in `internal/gateway/scheduler`.

## Cost

A check no longer goes to the nearest or idlest of several workers, so a checked job can end later. A pace that was timed on an unusually fast worker underrates others' time until it has been timed on one of them.

# A worker that falls behind counts for what it delivers

## The problem

Two of 24 workers state four times their capacity, and eight others are lost. Most later segments then waited over a second, and gaps went on for as long as the shortage did.
[Two earlier fixes](../overload/steady-full-fleet.md#workers-that-boast) made the plan less patient, and failed. A trace of each worker's queue showed why: the plan was only one of three causes.

| Cause | What it did |
|---|---|
| The plan summed what workers stated | It saw a load of 0.93, where the truth was 1.28 |
| Routing believed a boaster's credit | It gave one 50 ladders at once, which was 8 s of work. The worker was ejected, passed its trial of one attempt, and got 50 again |
| A worker on trial counted as free | It takes one attempt. But its credit made a quarter of the fleet look free, so waits started no trim |

## The design

A worker is **flat out** while most of its attempts, and at least three, are 300 ms behind their channels' usual pace. What it finishes then is all that it can do.
After 1 s of that, a gateway divides the finished work by the time, and scales it by the credit that other gateways hold. Under 0.6 of the stated capacity, the result becomes a **ceiling**.

- The ceiling is applied where a worker's word is read. So routing, admission and trimming all go by it.
- It rises by a tenth a second while the worker is booked up to it and keeps up, and by a hundredth while it is not booked.
- A worker on trial counts for no more than the median one, and none of its credit is free while it has its attempt.
- If half of the workers fall short, none gets a ceiling, since the gateway's own link or CPU may be the cause. Waits then deepen the trim, as before.

An idle worker is still believed. Making each prove its capacity first would have kept honest large workers half empty in every surge.

## Results

All are from the scheduler's simulation. There are 250 channels, one gateway, and three seeds. Each cell has the gaps in 52 s, and then the whole segments of the last 30 s.

| Of 24 workers, with 8 lost | Before | After |
|---|---|---|
| All are honest | 0, 2,297; 0, 2,339; 0, 2,339 | The same, in every count |
| Two state 4 times | 290, 2,099; 219, 2,125; 187, 2,121 | 0, 2,285; 0, 2,260; 0, 2,403 |
| One states 100 times | 707, 2,101; 312, 2,451; 639, 2,161 | 0, 2,360; 0, 2,321; 0, 2,318 |
| Six state 3 times | 26, 2,172; 13, 2,208; 15, 2,175 | 0, 2,313; 0, 2,284; 0, 2,290 |
| Four state the usual, and have 0.3 of it (220 channels) | 75, 1,602; 87, 1,581; 72, 1,582 | 0, 1,798; 0, 1,748; 1, 1,795 |
| Two state 4 times, and are idle until 19 are lost (80 channels) | 213, 643; 279, 560; 207, 646 | 0, 743; 0, 723; 0, 742 |
| All have 0.4 of what they state, and none is lost (200 channels) | 52, 1,176; 63, 1,107; 81, 1,231 | 10, 1,112; 44, 1,079; 61, 1,026 |

With several gateways on 12 workers, of which 4 are lost, these are the gaps. Several figures are for slightly different numbers of channels.

| Gateways | 4 | 12 | 30 |
|---|---|---|---|
| One states 4 times: before | 50 | 199 | 128 |
| After | 0; 0 | 0; 0 | **18; 11** |
| All are honest: before | 0; 0; 0; 0 | 0; 0; 0; 0 | 0; 0; 0; 1 |
| After | 0; 0; 0; 0 | 0; 0; 0; 0 | 0; 0; 0; **13** |

An honest fleet that is full, and loses nobody, keeps every segment whole with each number of gateways, before and after.

**Waits gain less than gaps.** From 6 to 16 s after the loss, 518, 814 and 644 of 1,250 segments waited over 1 s before, and 217, 298 and 39 after. An honest fleet has 120, 25 and 111.
`TestWorkersThatBoastDoNotDelayATrim` allows 125, and now passes unchanged, but not every seed would. The plan bears a wait of 1.2 s on purpose, so a small backlog moves that count a long way.

## What each part gains

| Added in turn | Late in that test (804 before) | Gaps beside a hundredfold boast |
|---|---|---|
| The ceiling | 955 | 84; 0; 0 |
| A worker on trial counts as a usual one | 203 | 0; 0; 0 |
| Its credit is not free | Under 125 | 0; 0; 0 |

## Wrong guesses

| Draft | What happened |
|---|---|
| Count only results, since progress is the worker's word | They come in bunches, and hedges cancel many. A worker of 7.6 cores was put at 0.95, and a fifth fewer segments were whole. Reports of chunks now count too |
| A second count, of results, for a worker that also lies about its progress | It was not needed. That worker is a withholder, whose jobs are hedged: 2 gaps at most before, and none after |
| Watch for 2 s | Hedges often ended the spell first. 26, 0 and 25 gaps were left |
| Two attempts that are behind are enough, so that each of many gateways can judge | With 30 gateways honest workers got ceilings, and 5 to 14 segments became gaps in all four runs |
| Count only the workers that fall short at this moment | When all were slow they took turns, so some were judged |

## Open

With 30 gateways, each has too few attempts on a boaster to judge it soon. They could share what they see, in the reports that they already exchange. `TestABoasterThatManyGatewaysShareCostsNoSegment` is marked.
A boast of 1.5 times is mostly believed. It made no gap.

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
After 1 s of that, a gateway divides the finished work by the time, and scales it by the credit that other gateways hold. Under 0.6 of the stated capacity, nine tenths of the result become a **ceiling**.

- The ceiling is applied where a worker's word is read. So routing, admission and trimming all go by it.
- It rises by a tenth a second while the worker is booked up to it and keeps up, and by a hundredth while it is not booked.
- A worker that was flat out, and is then ejected, gets the median capacity as its ceiling. None of its credit is free while it has its one attempt on trial.
- If half of the workers fall short, none gets a ceiling, since the gateway's own link or CPU may be the cause. Waits then deepen the trim, as before.

An idle worker is still believed. Making each prove its capacity first would have kept honest large workers half empty in every surge.

## Results

All are from the scheduler's simulation. There are 250 channels, one gateway, and three seeds. Each cell has the gaps in 52 s, and then the whole segments of the last 30 s.

| Of 24 workers, with 8 lost | Before | After |
|---|---|---|
| All are honest | 0, 2,297; 0, 2,339; 0, 2,339 | The same, in every count |
| Two state 4 times | 290, 2,099; 219, 2,125; 187, 2,121 | 0, 2,343; 0, 2,377; 0, 2,363 |
| One states 100 times | 707, 2,101; 312, 2,451; 639, 2,161 | 0, 2,360; 0, 2,345; 0, 2,387 |
| Six state 3 times | 26, 2,172; 13, 2,208; 15, 2,175 | 0, 2,349; 0, 2,431; 0, 2,327 |
| Four state the usual, and have 0.3 of it (220 channels) | 75, 1,602; 87, 1,581; 72, 1,582 | 0, 1,824; 0, 1,802; 1, 1,822 |
| Two state 4 times, and are idle until 19 are lost (80 channels) | 213, 643; 279, 560; 207, 646 | 0, 728; 0, 726; 0, 734 |
| All have 0.4 of what they state, and none is lost (200 channels) | 52, 1,176; 63, 1,107; 81, 1,231 | 15, 1,145; 44, 1,119; 60, 1,152 |

With several gateways on 12 workers, of which 4 are lost, these are the gaps. Several figures are for slightly different numbers of channels.

| Gateways | 4 | 12 | 30 |
|---|---|---|---|
| One states 4 times: before | 50 | 199 | 128 |
| After | 0; 0 | 0; 0 | **15; 14** |
| All are honest: before | 0; 0; 0; 0 | 0; 0; 0; 0 | 0; 0; 0; 1 |
| After | 0; 0; 0; 0 | 0; 0; 0; 0 | 0; 0; **9; 4** |

An honest fleet that is full, and loses nobody, keeps every segment whole with each number of gateways, before and after.

**Waits gain less than gaps.** `TestOverstatingWorkersDoNotDelayATrim` allows 125 of 1,250 segments to wait over 1 s, from 6 to 16 s after the loss. It passes unchanged, but its seed was among those that the design was tuned on.
Of 24 fresh seeds, none had a gap, and 14 had at most 47 late segments. **The other 10 had 255 to 1,057.** An honest fleet had 0 to 191. The plan bears a wait of 1.2 s on purpose, so a backlog that a boaster leaves is cleared slowly.

**What honest workers pay.** When four of ten are starved to an eighth for 4 s, some get ceilings, and the fleet has its whole capacity again after 32 s. 123 of 2,000 segments are trimmed, where 35 were.

**On real processes**, 245 channels on 24 simulated workers lost 8 of them for 20 s. No run had a gap, so these do not confirm the gain in gaps.

| | Trimmed of 5,390: before | After | Players' stalls: before | After |
|---|---|---|---|---|
| Two workers boast | 554; 718 | 697; 790 | 45; 97 | 31; 9 |
| All are honest | 918 | 920 | 0 | 1 |

With real video on five cores, five channels stayed whole both before and after, in one run each.

## What each part gains

These are from drafts.

| Added in turn | Late in that test (804 before) | Gaps beside a hundredfold boast |
|---|---|---|
| The ceiling | 955 | 84; 0; 0 |
| A worker on trial counts as a usual one | 203 | 0; 0; 0 |
| Its credit is not free | Under 125 | 0; 0; 0 |

Over 12 seeds of that test, the median of late segments was then 183. It was 44 with a ceiling that rises only while no attempt is late at all, 74 with a ceiling of nine tenths, and 12 with both.

## Wrong guesses

| Draft | What happened |
|---|---|
| Count only results, since progress is the worker's word | They come in bunches, and hedges cancel many. A worker of 7.6 cores was put at 0.95, and a fifth fewer segments were whole. Reports of chunks now count too |
| A second count, of results, for a worker that also lies about its progress | It was not needed. That worker is a withholder, whose jobs are hedged: 2 gaps at most before, and none after |
| Watch for 2 s | Hedges often ended the spell first. 26, 0 and 25 gaps were left |
| Two attempts that are behind are enough, so that each of many gateways can judge | With 30 gateways honest workers got ceilings, and 5 to 14 segments became gaps in all four runs |
| Count only the workers that fall short at this moment | When all were slow they took turns, so some were judged |
| Any worker on trial keeps the lowest capacity that it has stated, or the median | One honest large worker's trial of 0.5 s cost 194 of 3,000 segments a rendition |
| A ceiling also lowers a worker's speed | It then looked too slow to be given work, so its ceiling hardly rose |
| A worker's ceiling is what it held when it first fell behind | No gain in 24 seeds |

## Side by side

The single runs above suggested that ceilings harm honest fleets. `TestAShortageCostsLittleWhetherOrNotWorkersOverstate` settles that in the simulation. Workers are lost for good, or starved to an eighth for 4 s.
Each cell has the gaps, the trimmed and the late among about 2,000 segments, as means of seeds 1001 to 1020. Tuning used only seeds under 104.

| | No ceilings | As above | Now |
|---|---|---|---|
| Honest: 4 of 12 lost, with 4 gateways | 0; 757; 88 | 0; 774; 82 | 0; 812; 58 |
| With 12 gateways | 0; 891; 930 | 0.1; 864; 956 | 0; 844; 440 |
| Honest: 1 of 10 starved | 0; 0; 40 | 0; **19; 236** | 0; 2; 28 |
| 4 of 10 starved | 5.8; 68; 499 | 0; **298**; 491 | 0; 153; 268 |
| One of thrice the usual size starved | 5.7; 111; 496 | 0; **314; 693** | 0; **355**; 141 |
| One boasts, and 4 are lost, with 4 gateways | **43**; 721; 1,194 | 0; 788; 398 | 0; 837; 147 |
| With 12 gateways | **105**; 596; 1,519 | 0; 786; 1,429 | 0; 819; 784 |

**They did harm honest fleets, in renditions and waits but not in gaps.** A worker that was starved for 4 s needed half a minute to win its capacity back. To undo them would be worse, since gaps return, for honest fleets too. So two rules were added:

- A worker's first shortfall in a minute, if it is far under what is usual, is taken for starvation. While it keeps up, its ceiling more than doubles each second, to what is usual or what it has carried.
- Any other is taken for a boast. For the next 9 s the plan bears a wait of 0.4 s, and not 1.2 s, so the backlog is cleared.

With them, the case of `TestOverstatingWorkersDoNotDelayATrim` passes on all of 24 fresh seeds, 2001 to 2024, where 10 of 24 had missed.

| Tried, on four seeds | Result |
|---|---|
| The quick rise for every first ceiling | Four starved: 92 trimmed, for 254. But a boaster made 478 late, for 169 |
| The short wait after every ceiling | The boaster's late fell to 54. But four starved had 448 trimmed |
| [Ceilings shared in the gateways' reports](delivered-capacity.variants.patch), with the short wait | With 30 gateways, 7 gaps for about 40. It was left out: the default rules put at most 12 gateways on a worker, and one sick gateway could cap workers for all |

With 30 gateways an honest fleet had 5 gaps without ceilings, and 7 with them, each in five of six seeds. So the "9 and 4" above were mostly chance.

Ceilings had also been suspected of a fall from 100% to 94% in the admitted channels that stay whole in `overload`. At an eighth of its size, one real run with today's rules and one with no ceilings, side by side, both kept 100% and made no gap. The full size was not run.

## Open

A large honest worker that is starved still costs three times the renditions that it did without ceilings, in place of its gaps. It looks like a boaster until it is loaded again.
With 30 gateways, each had too few attempts on a boaster to judge it soon. [That is mended](../../bugs/scheduling/many-gateways-believe-a-boast.md).
A boast of 1.5 times is mostly believed. It made no gap.

# What a cheat gets while no referee is there

## The problem

The brief says that a cheat gets no work 10 s after it is caught. Only a referee can say which of two receipts is wrong, so without one a cheat went on getting jobs. This had been left with an argument, and called harmless, since all those jobs are checked.

It was not harmless. A disputed rendition is not listed without a referee, so one cheat in 30 made 6% of segments incomplete. Each of its checkers was accused in turn, until most jobs ran twice.

## The experiment

[The patch](no-referee.patch), against `5f0e129a`, has the test and the rules that lost, but for the sixth, which is `53f5b153`. It is the real scheduler on a simulated clock, with 30 workers and 180 channels for 90 s, on three seeds.
A cell has the cheats' tasks from 10 s after their first failed check, and the share of segments that were incomplete. On a damaged source, each honest run gives one of two outputs, and only other channels are counted.

| Rule | One cheat | It lies until it fails once | Three colluders | One cheat, 300 channels | Four damaged sources | Two workers, one lie | Three workers, one lie |
|---|---|---|---|---|---|---|---|
| As it was | 1,753; 5.9% | 554; 0.1% | 5,518; 18% | 3,080; 6.4% | 0% | 620; 2.8% | 617; 1.6% |
| Neither party gets work | 0; 0.1% | 0; 0.1% | 0; **49%** | 0; 0.1% | **89%** | 0; **100%** | 0; **99%** |
| A third operator votes, and the loser gets none | 0; 0.1% | 0; 0.1% | 0; 0.4% | 0; 0.1% | **87%** | 620; 2.8% | 0; 1.6% |
| The two never check each other again | 1,751; 5.9% | 552; 0.1% | 5,514; 1.5% | 2,985; 6.2% | 0% | 309; **100%** | 465; **50%** |
| The accused come last | 0; 0.1% | 0; 0.1% | 5,423; 18% | 3,120; 6.5% | 0% | 620; 2.8% | 622; 1.6% |
| Those with most rivals come last, up to a third of the fleet | 0; 0.1% | 0; 0.1% | 0; 0.3% | 2,986; 6.2% | 0% | 620; 2.8% | 0; 1.6% |
| **Likely cheats lose each draw of three** | 0; 0.1% | 0; 0.1% | 1,838; 6.0% | 3,000; 6.2% | 0% | 620; 2.8% | 0; 1.6% |

## The choice

Only the second rule keeps the brief's promise in every column. With it, or with the vote, one broadcaster's damaged source takes the whole fleet off the air whenever referees are down.

The last rule refuses no work to anybody, so it can cost no segment. Each open dispute names a rival. A cheat that goes on soon has many, and each of its checkers has one. The docket already brings them to every gateway.
To treat all the accused alike fails once the cheats have had enough checkers that some accused worker must be used. It is then as often a cheat, which makes more accused.

The sixth rule was taken first, and [let a ring check all its own jobs](../../bugs/checks/passing-over-hands-a-ring-every-job.md). The last does worse against three colluders, probably since the checks of all their rivals fill this fleet. Wrong video is worse than missing video, so it was taken.

## What failed

In the fleet with 300 channels, the checks of the accused use up all spare room, and the cheat gets as much work as ever. I guessed that it only filled brief shortages. But overbooking others first left it 3,034 tasks, and making a segment wait 250 ms for another left it 3,010. Neither was kept.

## A later rule: stop them while they are few

The rules that stop a worker failed only because nothing bounded how many they stop. So two more were tried, with a bound of a tenth of the gateway's workers. [The patch](no-referee-a-tenth.patch) has the first, and the test: 30 workers for 60 s, on two seeds. Each cell has the cheats' late tasks, the incomplete segments, and the wrong renditions that were listed.

| Rule | One cheat, 300 channels | One lie, 300 channels | Three colluders | Six colluders | Four damaged sources, 180 or 300 channels |
|---|---|---|---|---|---|
| Likely cheats lose each draw | 1,841; 6.1%; 0 | 1,288; 0.1%; 0 | 12; 0.7%; 40 | 6,708; 36%; 328 | 0% |
| And those with most rivals are stopped, up to a tenth | 0; 0.1%; 0 | 0; 0.1%; 0 | 0; 0.5%; 40 | 5,298; 14%; **1,881** | 0% |
| **And all are stopped, but only while they are at most a tenth** | 0; 0.1%; 0 | 0; 0.1%; 0 | 0; 0.5%; 40 | 6,672; 35%; 457 | 0% |

I expected the second rule to win. But six colluders listed over five times as much wrong video under it, and I did not trace why. The last rule stops nobody in that case. On eight seeds it let six colluders list 520 where the first let them list 470, and the first itself went from 328 to 470 with the seeds.

It costs a full fleet up to a tenth of its room while its referees are away.
Its test is `TestWithNoRefereeACheatGetsNoWorkThoughTheFleetIsFull`.

## What stays

Once likely cheats are over a tenth of a gateway's workers, one still gets work if no other has room, or if three of them are drawn together. One lie names two workers, so that is any gateway with under 20. A cheat also gets work while others explain all its disputes.
`TestWithNoRefereeACheatThatHasFailedACheckHasNothingListedAndIsBannedWhenOneReturns` has three workers that are all needed, and holds that to its bound.

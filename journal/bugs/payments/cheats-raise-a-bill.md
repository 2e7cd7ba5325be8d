# Accounts bore more than their price among cheats

**Found by** a model-run check from outside. Two accounts bore 1.4 and 2.2 times their listed price and its usual checks. Three of seven workers cheated, and were pardoned every 6 s. Two honest ones froze as often, and the cores were so crowded that over a quarter of the segments were gaps.

That record has only the cheats' tickets. They gave results worth 10,800, nine in ten of them wrong, and the excess was 12,100. The account at 2.2 bore 22 prizes, so luck alone moves it by a fifth.
The accounts bore 63% and 73% of what they paid, and about two thirds of their video was listed. So gaps do not seem to have been charged.

## Ticket by ticket

I ran the same story with gateways that logged each ticket's purpose, void and charge. These are the larger account's charged tickets, as percentages of its listed price.

| Two cores, and | First copies and reruns | Drawn checks | Checks of the accused | Probation | Hedges, and their checks | In all |
|---|---|---|---|---|---|---|
| Nothing else | 94 | 20 | 5.0 | 2.1 | 5.7 | 127 |
| 55% to 75% of them taken | 94 | 22 | 3.7 | 1.3 | 5.2 | 126 |
| Workers' threads frozen | 92 | 22 | 3.4 | 2.3 | 4.1 | 124 |

On one core, with workers stopped nine tenths of the time, it was 127 in all. The smaller account's tickets came to 110 to 117 in the four runs, yet by luck it bore 84 to 138.

The larger one's channels ask for 22% of checks. No job was charged by two gateways. None of the runs had gaps, or came near 1.4 times, so **the first run's excess is not accounted for prize by prize.**

## What the manual lacked

In 6 of 5,670 jobs, both a first copy and its rerun were charged. That happens when a stalled worker is replaced, and its result then crosses the cancel. It has earned its pay, and the manual named only checks and hedges. It now names this too.

The rerun is a hedge in all but the cancel. If the fund bore it, an account's own worker could stall on purpose, and be paid by the fund.

Starved workers can make that a chain. In a run of outages on an overloaded machine, 13 tasks were bought after two operators had sent their results. In the two that I traced, results had crossed their cancels.
Such a result is [never paired](crossed-result.md) with its replacement or with another like it, so a job that needs a check is bought again. The first run's excess may be of this kind.

# Cells are simulated with their real parts, on a simulated clock

Code: `internal/ledger/cell/sim`. The designs that it tests are [the cell](cells.md) and [standby money](../payments/standby-money.md).

## The problem

A cell gives a gateway two sources of leases, and an account's money two sellers. The bugs of such a design need two or three faults at once, such as a restart that meets the end of an outage.
One run of `money-outage` takes 17 minutes and tries one order of events. Earlier restores had their worst bugs in orders that no scenario tried.

## The options

| Option | Real | Cost of one run | Chosen |
|---|---|---|---|
| A model on one goroutine, as in `internal/ledger/witness` | Only the state machines | Not built. It would be the fastest, and repeat exactly | No. Three of the four bugs below were in the gateway's registry and payer, which a model would have replaced |
| The state machines, the cell's server, and each gateway's registry and payer, under `testing/synctest` | Those | 0.3 s of CPU, for 3 to 9 simulated minutes | Yes |
| Whole nodes in one process, as `internal/lab/simulated` has | Everything | About 10 s of CPU | It complements this. 10,000 runs would take a day of CPU |

The price of the second is that goroutines which wake at one instant run in any order. A seed fixes the faults, and a failure may not repeat at the first try.
So each failure prints the story of its run. The ledger's handlers are also written twice, once as a model of about 150 lines, so a bug in those alone is left to the other tests.

## What a run does

Two or three gateways carry three channels, one of them on an account that runs out of money. Three workers begin to cheat.
One run in eight is the plain case: five minutes without the money group, a gateway's death and a suspension, in which no segment of the rich account may be lost.

The others draw from: either group's lost quorum or election, from an old snapshot; cuts and one-way cuts; lost, slow and repeated messages; wrong wall clocks; killed, stopped and cut-off gateways;
staff's ends, suspensions, resumptions, turns to private, withdrawals and overturns; and either a restore, whole or not, or a cell that is lost for good.
Then all faults end, video must come back, and every round is drawn.

## What it found

All four were in code that had passed its own tests, and were cured before or just after it landed.

| Bug | Seeds | Cure |
|---|---|---|
| A gateway that restarted during the outage joined as the money group came back, before the cell's report, and hired a cheat that the cell had banned minutes earlier | 9 of 400 | It reads the cell before its first task |
| The floor rose and dropped a ban. A gateway below the floor replaced its bans with none, while its last lease ran | 1 or 2 of 400 | An answer with no lease only adds bans |
| Staff's `resume` waited for the money group, committed before the cell's suspension was merged, and reported success. The merge then suspended the channel for good | 3 of 400 | A resumption waits for the cell's orders |
| The end of a restore's pause drew many rounds at once. A gateway that missed that bought standby books whose seeds were public | 1 of 400 | A paused copy buys none |

Reading the designs before any code found more, at less cost: both entries list those.

## 10,000 seeds, and a fifth bug

At `1bb8b0c3`, 9,998 seeds passed, and none broke P1 to P8 or P12. Seeds 2797 and 7637 paid a void ticket, which the fund refunded.
In both, a gateway started, and was cut off from the money group before its first report, which comes a round later. Only a report set a run's `Unsettled`, so its books waited for no voids.

| Seed | Runs that fail | With `Unsettled` set to the next round in `startIncarnation` |
|---|---|---|
| 2797 | 7 of 89 | 0 of 90 |
| 7637 | 58 of 250 | 0 of 250 |

That is the cure, from version 8. It failed 36 tests of `money`, whose gateways never reported, so that their wins waited. Their harness now sends a first report, as a real gateway does, and no assertion changed.

## Several cells

A second test has two cells, of which one may be on the ledger's nodes. It adds moves, a restore that a cell lives through, and a cell that is lost, dead or only cut off, and then emptied by the real command's code from a whole archive, a short one or none.
A run takes about 0.5 s of CPU. [What it found](lost-cells.md#what-the-tests-found) was in 5 of the first 600 seeds. Later seeds found eight more bugs, each once in thousands of runs. Each cure has a test that fails every time without it.

| Seed | What happened | Cause | Cure |
|---|---|---|---|
| 5420 | Staff ended a broadcast in a lost cell's heir, without the money group. That was confirmed, and a segment was listed 2 s later | An order leaps 1,024 past the count of ends in its leader's copy of the catalog, which may be old. The lost cell's order had already taken the channel that far, so the playlist group took the new one for one that it had. The restore in the seed played no part | The order starts from the playlist group's count, if that is higher |
| 5135 | A gateway that was cut off from a restored money group issued a ticket whose seed was public | The money group shows the hidden seeds once the cell has reset its standby money. The cell did that at its first exchange, while its last leases ran | The reset waits until the cell has the new life, and those leases have lapsed |
| 20068 | A gateway hired a cheat whom its cell had banned 112 s before, as the money group came back | Its reads of the money group were slow, and the floor rose meanwhile. The cell dropped the ban, while the gateway had the money group's lease on a copy without it | The cell's answer names its floor. A copy below that keeps its bans, and a lapsed one gets no lease from an answer below it |
| 32883 | A channel's positions went from 4,749 back to 26 | A restored money group went on with a move before its first round, under its old life. One cell released the channel before its leap, and the other adopted it after its own | No move goes on until the restore has its date |
| 36280 | A resumption was confirmed, and the channel stayed suspended | It waited for the orders of a cell that had not heard of a restore, and so had none to report. The restore had lost one, which came again afterwards | That wait names the life |
| 43768 | A suspension was confirmed, while a gateway that had the channel by a lost move did not know of it | After a restore, a takedown waits for cells that have not heard of it. It left out one that is fenced, and one whose first exchange the backup lacks. The story fits both | It waits for each, until it has reset or is emptied |
| 46009 | As 5135, after a restore from a very old backup | Seeds are hidden for each cell that has a standby record. By elimination, the backup had none for the cut-off cell | [Open](../../../docs/known-issues.md#wrong-answers). A restore could make that record for each cell that it knows. That changes what a restore's entry does, and was not tried. It would not help a backup from before the cell was added |
| 52589 | With one cell, the money group confirmed an end, and a segment was listed 1 s later | The cell could not report an earlier order, whose leap hid the money group's next count | Open too. An end could wait for the cell's orders, as a resumption does, but would then need the cell's group. That was not tried |

Seed 32883 failed 2 of 200 runs before its cure, and none after. Seeds 20068 and 36280 did not fail again in 150 and 300 runs of the old code, and the last three were not repeated. So those five causes are read from one story each.
The cure of 5135 showed another: the cell compared the versions of leases from before a restore with those after it, so a takedown did not wait for them.

For 5420 the cell's leader reads its own replica of the playlist group, since a follower has no read index. If that and its copy of the catalog both lack another cell's order, the fault remains. The simulation's playlist group has no replicas, so it cannot show that.

It catches six planted faults. A seventh, a takedown that overlooks a cell which has not heard of a restore, was not caught in 4.5 minutes of CPU, so a test of `money` covers that rule.

## The count of seeds

Each row has new seeds, which were played once by each test that it counts. Two rows were cut short, and are rounded down.

| With the cures of | One cell | Several cells | Bugs | The simulation's own errors |
|---|---|---|---|---|
| 5420 and 5135 | 0 | 3,000 | | 1 |
| The same | 5,000 | 4,100 | 20068 | 2 |
| Also 20068 | 8,000 | 8,000 | 32883, 36280 | |
| Also 32883 and 36280 | 7,000 | 6,000 | 43768, 46009 | |
| Also 43768 (`66ac921c`) | 2,600 | 2,600 | 52589 | |

With one cell, P1 to P8 and P12 held in all 22,600 runs, and one confirmed end did not.
With several, no one build has had 10,000 clean seeds. The last had 2,600, and the break of P4 in seed 46009 is open.

## Chance in CI

This is how it stood in version 8. [Seeds now replay exactly](replaying-the-cells-simulation.md).

| Risk | Measured | Now |
|---|---|---|
| One of the 64 seeds breaks a promise | None in 60 rounds of all 64, after the first two cures. Of all new runs, about 1 in 5,000 failed, which would be 1 round of CI's 80 runs in 60 | All but two of their causes are cured. A seed does not fix the order of goroutines, so those or an unknown one can still show |
| The runs reach too little | In 60 rounds the rarest counts were never under 4 restores and 6 moves, where 1 is asked | Unchanged |
| The search for a planted fault fails, or passes the limit of 20 minutes | The rarest were caught by 1 of 912 seeds and 3 of 912, so a search could take thousands of runs | Each fault has a seed that catches it in 5% to 100% of its runs, and plays that up to 1,000 times. All 19 take 2 minutes |
| Go's race detector crashes when two threads fire timers of one simulated clock | Not seen here, but in [other packages](../../bugs/tests-and-docs/tests-that-failed-by-chance.md) | It runs on one thread, outside the timed tests, in 4 minutes |

Runs that repeat exactly would need a patched runtime, since Go draws the order of timers, of `select` and of maps by itself. That was not tried.

## A lead

With no outage, 7 of 12 simulated lab runs broke P8 in a scenario of 60 s: `calm` with half of its channels at low latency, `check_percent: 30`, five kinds of cheat, and workers and the referee cut off by turns.
Each void ticket was a `collude` worker's, for a low-latency 240p job, some from before it began to cheat. I suspected the lab's cheating worker. It was [a bug of every worker](../../bugs/payments/part-receipt-lost-beside-a-result.md).

## My own wrong guesses

These failures were the simulation's, and each narrowed what it claims.

- **The old cell's request crossed a restore,** first as a late copy, and then from a deposed leader that lingered. The restored money group took its entry numbers, and ignored the restored cell's, so earned tickets went unpaid. I blamed late copies alone, and the second way showed once in 2,500 seeds. A restore needs the old nodes stopped, so both now end with it. But nothing in a request names the cell's own history. So a cell on nodes of its own [is never restored](lost-cells.md#the-choices).
- **A wrong clock dated a restore,** and positions went back. The ledger's nodes outvote a wrong date, so the simulation now leaves that one date right.
- **A starting gateway's one read of the cell was lost.** It cannot wait for the cell, or that group's loss would stop every start. A read that times out now counts as a cut link, from which the ban's 10 s begin again.
- **I asked that every listed job be charged across a restore.** In one seed of 2,500 a stopped gateway's charge lay in the cell's queue, the restore drew 300 rounds at once, and the fund refunded the prize before the handover. A living gateway loses its charges at a restore too, and P10 protects the account, which gains. So the check now covers the last life, and adds that no void ticket is charged in any.
- **I asked that the money group have every ban at one instant,** a minute after the faults. In one seed of 2,500 a cheat had been caught a quarter of a second before. The check now waits until the newest verdict is 5 s old, but only in a run that loses a cell. None of 3,000 later runs would have waited.
- **A handler of the old money group outlived a restore,** and confirmed a turn to private that the restore had lost. No answer now crosses one.
- **The model's `Sync` sent a conviction beside a record of its worker from just before it,** in seeds 22031 and 23387. The real handler checks the record first. With a pause between the model's two reads, 13 of 60 runs failed, and none with that check.
- **A refused order was made again with no delay,** and the simulated clock stood still. A real gateway is paced by the round trip.

## What it does not try

Monotonic clocks that drift, since a bubble has one. Witnesses, revoked keys, disputes' evidence and late results. More than two cells.
The only cell of a network cannot be emptied: if that is lost, the run checks only that the money group goes on, and that standby money still covers the books that it never hears of.
After a restore that is not whole, the books of the lost life are not checked.

## The lab missed most findings

The first prototype's runs recorded one of four referees' findings, so the audit counted P7's 10 s from the ban, which an outage puts off by minutes. I expected a cause in the outage. There was none.
A referee's second run also makes the renditions beside the disputed one, and the lab paired whichever two outputs ended first. So any run could miss findings. It now watches only the disputed rendition, and a ban with no finding makes a run unsound.

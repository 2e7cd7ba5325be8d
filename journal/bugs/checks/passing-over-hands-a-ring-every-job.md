# Passing over the accused handed a ring every job

**Found by** a tester, in [a fix](cheat-makes-gaps-while-no-referee.md) that had not been released. With no referee, one liar differed from all four honest workers, and left. Two colluders then held both copies of every job.
With every job checked, 560 of 560 listed segments were wrong, and the honest workers earned nothing. Before the lies, 12 to 17% were. `worker status` blamed the honest workers' links.

**Cause.** Up to a third of all linked workers were left out of every draw. I had seen the danger, but that third counted workers that no account could pay. And a cheat's checkers were left out with it.

**Fix.** The bound is now in the draw, which has only workers that could take the job. A likely cheat takes one of its three places, so no other worker's chance of a check more than triples.
A worker whose disputes are all explained by a rival with more of them is no likely cheat. So one liar can have only one honest worker passed over. `worker status` says that a referee is lacking.

| Option | Why not |
|---|---|
| A third of those within the account's cap | Slow, full or silent workers would pad that too |
| Never pass over for a check | A cheat would go on spoiling the jobs that it checks |

In two runs of the tester's script, 14 and 16% were wrong before the lies, and 15 and 19% after. In three more, all three cheats were banned and nothing wrong was listed, so those say nothing of this.

**Test.** `TestPassingOverCostsNoSegmentAndHandsNoRingEveryCheck`.

**Cost.** Several cheats at once [get more work](../../decisions/checks/no-referee.md) than under the first rule. While no referee is there, a ring that spends many bonds, or sends damaged sources, can still triple its share of checks.

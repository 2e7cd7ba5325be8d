# With no referee, one cheat made gaps for as long as that lasted

**Found by** the scheduler's simulation, in an attempt at the known bug that such a cheat still gets work.

**Cause.** Nothing but a verdict took work from a worker whose outputs were well-formed. Each job that it spoiled was disputed, and so left out.

**Fix.** While its engine has no referee, a worker with more rivals in open disputes than others have gets only work for which they have no room. [Five other rules were tried](../../decisions/checks/no-referee.md).

One lab run of each build had 90 channels, three gateways, one cheat among 30 workers, and the only referee down for 44 s.

| | Before | After |
|---|---|---|
| The cheat's last task | 42.5 s | 5.9 s, in the five seconds of the first loss |
| Incomplete segments, of 2,026 | 51 | 4 |
| Gaps | 29 | 1 |
| Work ratio | 1.37 | 1.06 |

In both, the cheat was convicted when the referee came back, and nobody else was.

**Tests.** `TestWithNoRefereeACheatGetsNoWorkTenSecondsAfterItsCheckWhileOthersHaveRoom` and `TestRivalsCostNoSegmentAndPassOverNoMoreThanAThirdOfAFleet`.

**Cost.** The honest workers that checked a cheat get little work too, until a referee is back. They keep their bonds and what they have earned. No format changes.

# With no referee, one cheat made gaps for as long as that lasted

**Found by** the scheduler's simulation, in an attempt at the known bug that such a cheat still gets work.

**Cause.** Nothing but a verdict took work from a worker whose outputs were well-formed. Each job that it spoiled was disputed, and so left out.

**Fix.** While its engine has no referee, a worker whose lies would explain the open disputes loses each draw that has another in it. [Six other rules were tried](../../decisions/checks/no-referee.md).

One lab run of each build had 90 channels, three gateways, one cheat among 30 workers, and the only referee down for 44 s.

| | Before | After |
|---|---|---|
| The cheat's last task | 42.5 s | 6.0 s, in the five seconds of the first loss |
| Incomplete segments, of 2,026 | 51 | 4 |
| Gaps | 29 | 3 |
| Work ratio | 1.37 | 1.08 |

In both, the cheat was convicted when the referee came back, and nobody else was.

**Tests.** `TestWithNoRefereeACheatGetsNoWorkTenSecondsAfterItsCheckWhileOthersHaveRoom` and `TestLikelyCheatsAreNotTheCheckersOfOneThatLiesOften`.

**Cost.** A cheat's only checker looks just like it, and so gets little work too, until a referee is back. It keeps its bond and what it has earned. No format changes.

# A worker that named an engine with no referee cheated unchecked

**Found by** an outside test, with no fault.

**How it showed.** A second engine was approved, and its referee was in another cell. One worker named that engine and spoiled every output. In 45 s viewers got 479 to 593 of its wrong renditions, where the manual allows about 17. It was paid, no dispute was opened, and `status` warned of nothing.

**Cause.** Three things. A worker that nobody could check was kept only from jobs that were sure to be checked. An output that was drawn and could not be checked was set aside, paid and forgotten, while its job began again on the other engine. And `status` counted referees over all cells.

**Fix.**

- A worker gets no first attempt unless a referee or another operator runs its engine at that gateway.
- Each output that is set aside becomes a doubt.
- Two colluders could have named such an engine together, since each spot check became a second attempt by the other. Now a referee on any engine makes that job once it has an output, and their outputs become doubts.
- `status` names each cell in which an engine has workers and no referee.

**One exception.** A gateway with one operator and no referee at all goes on as before. Without it, each restart of the only referee would be a gap on every channel of a small network. No worker can bring that state about, and each output that is drawn in it is a doubt for the referee's return.

**What failed.** I first let the colluders' output be listed, and filed it as a doubt for a later referee. The cheats' simulation failed in 18 of 24 seeds, by its rule that nothing is published while a check of it is open. It was right: that is how a published output comes to fail a check.
To give no job at all to an engine with no referee would be simpler. But a fleet whose only referee moves first would then be off the air.

**Tests.** In the scheduler, `TestAWorkerThatIsAloneOnAnEngineWithNoRefereeGetsNoFirstAttempt` (418 wrong renditions before, and no job after), `TestAnOutputThatIsSetAsideIsFiledAsADoubt`, `TestColludersOnAnEngineWithNoRefereeLeaveDoubtsForOne` and `TestASoleOperatorWorksOnWhileTheOnlyRefereeIsAway`. In `status`, `TestAnEngineNeedsARefereeInEachCellThatRunsIt`.
`TestFleetMovesToAnotherEngineInAnyOrder` took any hearing for a comparison across engines. Doubts are now heard too, so it counts accusations and rejections.

**Cost.** The first worker to move to a new engine is idle until a referee or a second operator follows. On an engine with no referee, 0.75% of jobs are made again after their end, and so are listed later.

**Still open.** Such colluders are convicted only when a referee of their engine comes to their cell, within the day for which a doubt is kept.

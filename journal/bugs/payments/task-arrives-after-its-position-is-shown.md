# A task reaches its worker after its position is shown

**Found by** a check from outside: 100 of 174,884 tasks, in runs that paused and cut off workers and gateways. It times a task when its worker reads it.

**Cause, from reading.** An older entry says that a task which is cancelled in the gateway's queue is still sent. That is no longer so: the link's writer drops an attempt that is over, at the last moment. What is left is a task that was handed to the socket in time, and waited there or in a paused worker.

**No fix is possible.** Bytes that have been sent cannot be called back. P10 holds, since the gateway did not know when it sent them. The task's cancel is behind it on the same link, and its ticket is [charged only if a result comes](dead-gateway-charges-for-a-stalled-worker.md).

**Read again,** after a second tester counted 164 of 121,216. Those that were traced had waited in a cut link or a paused worker. "Cannot be called back" is too strong for the first kind: a gateway could reset a link whose task is not acknowledged by its position's deadline, as it does before a ban's.
But a hedge can list that position 200 ms after the task left, so any lost packet would then end a link. That would move the worker's other jobs, and lose earned results on their way, to save a task that is void. It was not built.

Nor would it be enough. Take any run in which a hedge is needed, and a second that is the same until the hedge has left, in which the first worker then delivers. To list only once the hedge's worker has read it, a gateway would have to wait for a frozen worker, and make a gap.

**Tests.** `TestNoTaskReachesItsWorkerAfterItsPositionIsShown` is marked. `TestATaskThatArrivesAfterItsPositionIsShownIsCancelledAndCostsNothing` passes. Six lab runs with cheats and no injected fault had no such task in 110,000 segments.

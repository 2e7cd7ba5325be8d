# A gateway that was paused for 4 s ejected its workers

**Found by** a model-run test of the core, of which only the finding's name was kept. It was shown again in the lab, with 60 channels and five workers.

**How it showed.** After a pause of 5 s, and again after one of 10 s, the gateway counted a failure for each segment in flight. That ejected healthy workers, and put them on trial, just as the gateway had a backlog. Pauses of 1 and 2.5 s did no harm.

**Cause.** A worker gives up a source of which nothing has come for 4 s, and declines it as `Full`, which was meant to blame nobody. The gateway took that answer lightly only before the worker's first chunk was finished.
A trailer that waited 4 s for the ledger did the same, with no pause at all. A link that ended during the wait counted too.

**Fix.** An attempt remembers that its source was held up for 2 s, by a gap between chunks or by the gateway's own pause. Losing such an attempt is no failure. The same run now counts none.

**Test.** `TestSourceThatTheGatewayHeldUpIsNoFailureOfItsWorker`, in the scheduler.

**Cost.** A worker can drop such an attempt without being scored for it. It is not paid.

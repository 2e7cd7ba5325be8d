# An unfinished check was forgotten after 30 s without a referee

**Found by** a model-run test of the core.

**How it showed.** The referee was stopped and the only checker paused. A cheat signed 32 wrong outputs on fully checked channels. None was listed, but its tickets stood, and it was never convicted if the referee was back after 35 s.

**Cause.** Such an output is a [doubt](../../decisions/checks/doubts.md), and only accusations went to [the docket](evidence-lost.md).

**Fix.** A gateway files a doubt when no referee is there, or one has failed on it. It is a state below an open dispute, so it accuses nobody and bars nothing, and becomes an accusation if a differing receipt comes later.

Filing them as accusations would have been one line. It would double the work of an honest fleet that is merely slow. Doubts are many just then, so they are held back at each step:

| Where | Limit | Why |
|---|---|---|
| The gateway | 1 MiB a second after the first 32, behind accusations | The nodes' disks also take listings |
| A node | They go before any dispute or bar | Those protect viewers; a doubt protects one job's pay |
| The referee | When half idle, for a quarter of its time | A live check that waits becomes one more doubt |

Both samples are random. Keeping the oldest, as for disputes, would let a cheat work honestly until its share was full.

That left [the doubts that a connected referee had no room for](busy-referee-drops-doubts.md).

**Tests.** `TestAnOutputWhoseCheckDidNotFinishOutlastsItsGateway` in `e2e`, `TestADoubtIsFiledOnlyIfNoRefereeIsThereToHearIt` in `internal/gateway/scheduler`, and `internal/ledger/docket/doubts_test.go`.

**Cost.** A new value of `Dispute.Ruling`. While no referee runs, each gateway may send each node 1 MiB a second more. An honest worker that retires with a doubt on file waits for its bond until the ruling, or for a day.

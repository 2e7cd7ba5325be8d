# A task could reach a worker over 10 s after its ban

Found by a model's reading of this journal, which had tasks read 10.8 to 12.6 s after a ban in `random-faults-harsh`.

## How it showed

Those runs came before the 3 s timeout on unacknowledged data, and were not repeated. One way was still open: a line that keeps acknowledging a few bytes never times out, and a task can wait behind them in the kernel for as long as they take.

## The cause

The 10 s were counted as 5 s for the view of bans, 1 s to leave, and 3 s for TCP. But TCP's timeout is on progress, not on delivery.

## The fix

When the last task that could have been started for a banned worker has left, the gateway notes how much the kernel holds for that link. Unless all of it is acknowledged 3 s later, it resets the link, which discards the rest. It does the same for every worker once its view of bans is stale.
A link that has delivered everything is left alone, so an outage of the ledger costs no honest worker its results.

A deadline that the worker enforces had been called the only cure. It is none: the worker in question is a cheat.

**What no gateway can do.** A task that has reached a paused worker's machine, or a proxy of its own, is read whenever that worker likes. A gateway that is itself paused cannot reset a link, and only TCP's timeout then holds.
Such a task gains its worker nothing: it is cancelled once the ban is known, its result is dropped, and a convict's wins are held. The audit sees only when a task is read, so it keeps its two allowances for these.
`TestAWorkerThatIsPausedOverItsBanReadsNoTaskAfterwards` shows the first, and is marked as expected to fail.

## Tests

`TestWhatIsOnItsWayToAWorkerThatMayBeBannedArrivesInTimeOrNever` in `internal/gateway/fleet`. It was not shown on separate processes.

## Cost

During an outage of the ledger, a link too slow to empty its kernel's queue in 3 s is reset once. It works on Linux only.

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

## A paused worker: no fix is possible

A task that has reached a paused worker's machine, or a proxy of its own, is read whenever that worker likes.

Take any protocol, and a run in which a worker gets a segment. Some message is the last that it needs for that. In a second run, all is the same until its machine has received that message. The worker then sleeps, is caught for an earlier output, and wakes a minute later.
The gateway cannot tell the two runs apart until that message has left, so it sends it in both. After that the segment depends only on bytes that the cheat's machine holds. So only a gateway that gives nobody any work prevents the late read.

| Idea | Why it fails |
|---|---|
| Reset the link at the ban | Tried on Linux: the reader gets the bytes that had come, and only then the reset |
| Seal the source, and send its key when the worker asks | The key is then the last message, and waits in the same buffer |
| A deadline in the task, or a worker that asks for its own standing first | Only the worker could enforce it, and it has read the task by then |

The segment was given, and had arrived, before the 10 s were over. It gains its worker nothing: it is cancelled once the ban is known, its result is dropped, and a convict's wins are held.
A gateway that is itself paused cannot reset a link, and only TCP's timeout then holds. The audit sees only when a task is read, so it keeps its two allowances for these.
`TestAWorkerThatIsPausedOverItsBanReadsNoTaskAfterwards` shows the late read, and stays marked as expected to fail.

## Tests

`TestWhatIsOnItsWayToAWorkerThatMayBeBannedArrivesInTimeOrNever` in `internal/gateway/fleet`. It was not shown on separate processes.

## Cost

During an outage of the ledger, a link too slow to empty its kernel's queue in 3 s is reset once. It works on Linux only.

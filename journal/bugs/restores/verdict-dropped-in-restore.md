# A restore dropped a verdict on a worker that had joined since the backup

A lead from a model-run test of restores, by reading.

## How it showed

A referee has a verdict that the ledger has not taken. It files it with the restored ledger, before the redo. The worker is unknown, so the referee deletes the verdict, and the cheat goes free.

## The cause

The refusal was one that a referee takes for final.

## The fix

While the ledger is paused, that refusal says to try again. Disputes that await a referee are in each node's folder and in no backup, so the guide has staff copy them over. If all those disks are lost, so are they.

## Test

`TestAVerdictWaitsForItsWorkerToBeRedone`, in `internal/ledger/money`.

## Cost

None.

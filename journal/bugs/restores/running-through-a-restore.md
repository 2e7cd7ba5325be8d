# Gateways, workers and consoles kept what a restored ledger had forgotten

Found by a model-run test of restores, as three bugs with one cause.

## How it showed

- A gateway that was left running stopped serving, and came back by itself once the ledger had had as many changes as the restore lost. It never learnt those changes, so it took a stream key that had been replaced, and refused the new one.
- A worker linked again, and declined every job for as long as the backup was old. Workers are other people's machines, so staff cannot stop them.
- A console said that it could not read the ledger, and later listed channels that did not exist.

## The cause

Each of them builds on what the ledger told it before: a version, the highest round, a playlist's revision. Those numbers go back in a restore and are then used again, so they cannot tell two histories apart.
`Sync` refused only a version that was ahead. The console had a branch for a lower version in the reply, which that refusal made dead.

## The fix

`Sync`, `Poll` and `StartRun` give the name of the ledger's present [life](redo-forgets.md), and the next `Sync` or `Poll` sends it back. The ledger refuses any other with `ABORTED`.
A follower passes that decision to the leader, so one that lags restarts nobody. A gateway, worker or referee then ends its run, and the program begins another in the same process. The console drops its channels and reads them again.
The API keeps nothing of the ledger's, and needed no change.

Resetting each part was weighed. A gateway has books, leases, playlists, bans and an incarnation from the old history, and any part that was added later would have had to remember to reset.
The date of the restore was the first choice of name. The life's name also changes when a ledger is founded again, or an upgrade is tried twice, and 0 is free to mean "none yet".

## Test

`TestNodesThatRunThroughRestoresStartAfresh`, in `e2e`, restores one backup twice. The second time a gateway is paused until the restored ledger's version has passed its own.

## Cost

A gateway first sends its encoders away, as at any stop. That took 3 to 9 s in the test, in which it served nobody.
Its playlist links can reach the restored ledger a moment before its first `Sync` does. It dispatches nothing then, since it can buy no book.

# A second load started unpaused if a new machine led

Replaced by [always starting paused](../../decisions/ledger/always-paused.md).

Found by a tester, in 4 of 6 loads.

## How it showed

Two of three machines were new, which is why one restores. Staff loaded last time's `restored.backup`. The third machine had [the note](restored-backup-loaded-again.md) of the first load, but the ledger ran as if nothing were missing.

## The cause

Only the leader of the first draw looked, and only in its own folder.

## The fix

The leader asks every member before the first draw.

I first also built a command that paused a running ledger, for when the machine with the note starts late. Its test hung: after a start, a ledger of three needs all its nodes, and one of five needs four. So I took the command out.

## Tests

`TestOneMachineThatHasLoadedABackupBeforeIsEnoughToPause`, in `internal/ledger`.

## Cost

A restored ledger starts up to 3 s later for each member that does not answer. If no machine that answers has the note, nothing tells the second load from a first: the file and the machines are the same. `TestASecondLoadOnNewMachinesAloneStartsPaused` is marked as expected to fail.
To pause for a file's age was not built. Its only date is the lost ledger's last, so a late first restore would pause too, and the `release` that ends a pause also frees withdrawals.

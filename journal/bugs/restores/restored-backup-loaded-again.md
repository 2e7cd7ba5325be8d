# Last time's restored backup started a ledger that was not paused

Replaced by [always starting paused](../../decisions/ledger/always-paused.md).

Found by a tester.

## How it showed

After a second loss, staff loaded the `restored.backup` that the first restore had left on every node. A stream key that had been replaced since went on air at once.

## The cause

The file says that its replay was whole, and that was believed at any age.

## The fix

`ledger create` leaves a note beside the file. If it finds one, it marks the new folder, and a leader with that mark pauses the ledger before its first draw. It cannot put the pause in the log itself, since all nodes must begin with the same one.

A second tester copied the file to another folder of the same machines, and it was taken for new. So there is also a note beside the node's folder, and one in its archive.

## Tests

`TestAReplaysOutcomeThatIsLoadedASecondTimeStartsPaused`, in `internal/ledger`, and `TestAnotherCopyOfABackupThatWasLoadedBeforeStartsPaused`.

## Cost

Three small files. A machine that has lost them all takes the backup for new.

# An emptied archive confirmed what it could not restore

Found by a tester.

## How it showed

A tool moved the archive's files away. A withdrawal was then confirmed and paid, and a restore from every file gave the money back, with no warning.

## The cause

The node went on writing to its open, unlinked file, and believed that it had a backup.

## The fix

After each sync it looks for the newest backup and the files of entries since. If one is gone, the write counts as failed, and the node begins again with a new file and a backup.

## Tests

`TestNothingIsConfirmedThatNeedsAFileWhichWasTakenAway`, in `internal/ledger/archive`.

## Cost

About seven calls of `stat` for each sync. Callers get an error for about a second after files are taken.

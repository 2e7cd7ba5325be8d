# A node that kept restarting erased its archive

Found by a tester.

## How it showed

25 restarts in a minute removed all earlier backups and entries, and with them a funding that no other file had.

## The cause

Each start makes a backup, and pruning counted files.

## The fix

It keeps as many backups as before, and as many more as reach back that many hours, by the dates in their names. Of those extra ones only each hour's first and last stay, so a node that keeps crashing does not fill its disk. No entry of that time is removed.

## Tests

`TestRestartsPushOutNoHourlyBackupAndNoEntry`, in `internal/ledger/archive`.

## Cost

Up to three times the backups on disk. A clock that leaps ahead prunes by the count alone, as before.

# Recorders took a restore's leap for lost segments

Found by a tester, who was trying to break the fixes.

## How it showed

In a network that was 30 days old, both recorders passed 2.5 GB within 14 s of a restore.

## The cause

Two fixes met. A node now keeps the entries that a leap forgets, for recorders that are late. So it fed the backup's entries under the new restore epoch, and a recorder made a gap of each position between them and the next broadcast.

## The fix

A restore's leap keeps none.

## Tests

`TestNoEntryOfTheBackupIsFedAfterALeap`, in `internal/ledger/playlist`.

## Cost

None.

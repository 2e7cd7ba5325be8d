# An upload that is retried across a restore is listed again

Replaced by [the limits of restores](../../decisions/ledger/limits-of-restores.md).

Found by a tester. It is open.

## How it shows

The ledger was lost after it had listed the first of a file's three segments. The uploader had no answer, and sent the file again. The restored ledger listed all three, so viewers saw two seconds twice, at different positions.

## The cause

The record of a channel's uploads is only in its playlist group, which comes back from the hourly backup.

## Why it is open

No fix was built. The record could be archived, as [sessions](restore-forgets-sessions.md) are. But a file is retried because it was under way at the loss, and the archive is up to a quarter second behind. To close that, each listing would have to wait for the archive, whose disk must never stop one.
A restored playlist has none of the old positions either, so "listed already" would tell the uploader that viewers can see a file which they cannot.

## Tests

`TestAnUploadThatIsRetriedAfterARestoreIsNotListedAgain`, in `internal/ingest`, is marked as expected to fail.

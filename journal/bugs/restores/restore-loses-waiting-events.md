# A restore lost the events that were waiting

Found by a tester.

## How it showed

The webhook was down when a recording became ready. After a restore from all archives, `recording.ready` never came.

## The cause

Waiting events were only in the playlist groups, which come from the hourly backup.

## The fix

Each second a node archives which notices of gaps and recordings have begun to wait, and which wait no more. A restore queues the first again, and drops the second from the backup.

## Tests

`TestARestoreKeepsAnEventUntilTheWebhookHasTakenIt`, in `internal/ledger`.

## Cost

Two fields in the archive, which are empty while the webhook keeps up. An event of the ledger's last second can still be lost, and so can both the start and the end of a broadcast that the webhook never heard of.

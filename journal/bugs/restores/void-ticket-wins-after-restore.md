# A ticket that had been voided could win after a restore

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

A lead from a model-run test of restores, by reading.

## How it showed

A book is open in a backup. Its gateway then voids a ticket, and the ledger is lost before the draw. After the redo the worker redeems that ticket, and the account pays for work that it never got.

## The cause

Voids were not logged, since they show in a book's settlement. This book had none yet.

## The fix

A backup is now preceded by a command, and the voids of books that may be in it are logged and redone.

Logging every void would be most of the log, and a book that no backup has is lost whole anyway. Refusing claims on such books would have cost honest workers their pay.

## Test

`TestATicketThatWasVoidedAfterABackupDoesNotWin`, in `internal/ledger/money`.

## Cost

A backup commits one command. For 20 minutes after it, by the default rules, each report of voids is a line. Not measured.

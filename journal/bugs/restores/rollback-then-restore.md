# A redo made the changes of an upgrade that staff had gone back from

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of the operator's tools, on the change log that had just been rebuilt.

## How it showed

Staff upgraded from `586289e`, went back, and upgraded again. A later redo deleted a channel that only the first try had deleted, and took a payout twice.

## The cause

`586289e` keeps no record of lives, so its backup could not say that it had gone on without one.

## The fix

The first line of an upgrade says that it is one. A ledger of format 5 is upgraded again only after a way back, so a redo passes over all earlier lives of that format which the backup does not have.
Until the second upgrade no line tells of the way back, so the guide has staff move the log away.

## Test

`TestAnUpgradeThatStaffWentBackFromIsNotRedone`, in `internal/ledger/money`.

## Cost

None.

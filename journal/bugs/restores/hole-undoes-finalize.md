# Past a hole before `finalize`, carried changes lost part of their effect

Found by a tester, in 2 of 2 runs.

## How it showed

Staff finalized an upgrade, and limited an account. The restore listed the limit as carried, but staff's channels had no cap.

## The cause

Changes were carried over at the version of the restored end. Version 6 keeps less of a limit than version 7.

## The fix

A restore raises the ledger to the highest version at which a left-out decision was made. Carrying over only the `finalize` itself would miss one that is in the hole.

## Tests

`TestChangesFromAfterAnUpgradeAreCarriedOverByItsRules`, in `internal/ledger/money`.

## Cost

The last release cannot load such a backup. The report still lists the `finalize` to be entered again, which changes nothing.

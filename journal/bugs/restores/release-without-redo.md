# A release went ahead after a redo that had failed

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model's reading of restores, and shown by a test.

## How it showed

The guide has `redo` and `release` on two lines in a row. If the first stopped, for a wrong file name, a missing change or a revoked key, the second ran all the same. Nothing could be redone after that, and what had been paid since the backup could be paid again.

## The cause

The ledger knew which changes it had, but not whether staff had any more to give.

## The fix

`redo` ends with a call that says so. Every other call of a redo, and every restore, clears that mark, and `release` is refused without it. Staff who have no log give `--skip-redo`.

The check is asked for in the request, so the releases in older logs replay as they ran.
Comparing the ledger with the nodes' own logs would need no mark, but after a restore those may be empty.

## Test

`TestAReleaseWaitsForARedoThatHasRunToItsEnd`, in `internal/ledger`.

## Cost

A script that releases with no redo needs the flag. No guide has had one. `RedoRequest`, the release's request and the money snapshot each have one more field.

# An account that was deleted in a restore's pause got its money back, and stayed deleted

Found by a model-run test of restores.

## How it showed

An account was empty in the backup, and staff deleted it before the redo. The redo then gave it 700 and a channel, and listed no problem.

## The cause

Only an empty account can be deleted, and that was judged by the backup.

## The fix

No account can be deleted until the release, as none can be created.

## Test

`TestAnAccountThatIsEmptyOnlyInTheBackupIsNotDeleted`, in `internal/ledger/money`.

## Cost

None.

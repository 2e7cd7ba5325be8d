# A restore put back engines, caps and settings in silence

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of bonds and engines.

## How it showed

After restore and redo, a retired engine was live, the new one was unknown, and a rate cap and a channel's limits were as in the backup. The redo listed no problem.

## The cause

Each command had to remember to log itself, and these did not.

## The fix

Accounts, channels and engines are compared before and after a command, and the fields that differ are logged. A test fails for any command that is neither redone nor named as exempt. [The design](redo-forgets.md) has the rest, and the cost.

## Test

`TestEveryCommandIsRedoneOrExempt` and `TestAnOwnerCannotEscapeACapThatIsYetToBeRedone`, in `internal/ledger/money`.

# A bond was paid out twice

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model-run test of restores.

## How it showed

An operator retired its worker after a backup, and withdrew the bond. After restore, redo and release the worker was active again, with its bond, and the operator withdrew it again: 800,000 left, of 400,000.

## The cause

Retirements and returned bonds were not logged. The redone withdrawal took what the balance had, which was nothing, and forgot the rest.

## The fix

Joins, retirements and returned bonds are logged and redone. A withdrawal takes its whole amount, and what is not there is a debt. [The design](redo-forgets.md) has the rest, and the cost.

## Test

`TestABondThatWasPaidOutIsNotPaidAgainAfterARestore` and `TestWhatAWithdrawalLacksIsOwed`, in `internal/ledger/money`.

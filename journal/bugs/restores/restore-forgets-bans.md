# A restore let a convicted cheat back in

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model's reading of the journal, which admitted it.

## How it showed

A worker that was convicted after the backup was active again after restore and redo, with its bond.

## The cause

Convictions were not logged.

## The fix

Convictions are logged with their refunds, as are further evidence, held prizes and forfeits. A redone hold starts afresh, since the restored ledger counts rounds from the backup's. [The design](redo-forgets.md) has the rest, and the cost.

## Test

`TestEveryCommandIsRedoneOrExempt` and `TestRestoresAndRedosLoseNothingAndPayNothingTwice`, in `internal/ledger/money`.

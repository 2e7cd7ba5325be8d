# A restored ledger forfeited a bond that staff had given back

Found by a model-run test of bonds.

## How it showed

A backup was taken 20 s before a hold's end, and staff then overturned the conviction. After the restore the hold ran out before the redo, which listed the overturn as too late.

## The cause

Withdrawals waited for the release, and holds did not.

## The fix

No hold ends, and no held book goes back, before the release. [The design](redo-forgets.md) has the rest, and the cost.

## Test

`TestNoHoldEndsBeforeTheRelease`, in `internal/ledger/money`.

# Another admin's repeat of `fund approve` paid again after an upgrade

A tester's lead, shown by a test.

## How it showed

One admin approved a refund before `upgrade finalize`. Another repeated it under the same id afterwards, and it was paid twice.

## The cause

Version 7 keeps a review's id for all admins, but did not look where version 6 had kept it: among its caller's own.

## The fix

It looks there too, for every caller.

## Tests

`TestAReviewThatAnotherAdminRepeatsAfterTheUpgradeMovesNothing`, in `internal/ledger/money`.

## Cost

A review walks the map of remembered requests once. Until `finalize`, another admin's repeat still pays again, since nodes of version 6 would.

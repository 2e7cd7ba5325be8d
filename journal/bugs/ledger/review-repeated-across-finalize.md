# Another admin's repeat of `fund approve` paid again after an upgrade

A tester's lead, shown by a test.

## How it showed

One admin approved a refund before `upgrade finalize`. Another repeated it under the same id afterwards, and it was paid twice.

## The cause

Version 7 keeps a review's id for all admins, but did not look where version 6 had kept it: among its caller's own.

## The fix

It looks there too, for every caller.

Until `finalize` the machine cannot, since nodes of version 6 would pay and the others would not. So the leader puts a repeat in the log under the key of the admin who sent it first, and every node takes it for that admin's retry.
One shared key for all reviews would be simpler, but a retry at a leader of version 6 would then pay again.

## Tests

`TestAReviewThatAnotherAdminRepeatsAfterTheUpgradeMovesNothing`, in `internal/ledger/money`, and `TestAReviewThatAnotherAdminRepeatsBeforeTheUpgradeIsFinalChangesNothing`, in `internal/ledger`.

## Cost

A review walks the map of remembered requests. Until `finalize`, the log names the first admin for a repeat too. A leader that still runs `f416694f` pays again.

# Withdrawals that waited through an upgrade lost their ids

Found by a tester.

## How it showed

Two withdrawals from before version 6 both unlocked with an empty id. Staff pay once for each id.

## The cause

Version 5 kept no id with a withdrawal that waits.

## The fix

Such a one is logged as `withdrawn-up-to-N`, where N is all that its holder has then withdrawn. That is the same on every node and after any restore.

A node that replays the request could log its real id, but one that loads a snapshot could not. Staff would then see two ids, and pay twice.

## Tests

`TestWithdrawalsThatWaitedThroughTheUpgradeUnlockUnderIDsOfTheirOwn`, in `internal/ledger/money`.

## Cost

The id is not the one that the owner gave.

# A stolen owner's key

**Problem.** Reading what the manual said of a theft showed three holes:

1. An operator's key could not be replaced. A thief could withdraw all its earnings, for ever.
2. `account set-owner` let a withdrawal that was unlocking go on. A thief withdraws first, so the hour of the unlock period protected nobody.
3. A channel's certificate names the owner's key that it was created with. So the old key could still sign video for it, and start and end its broadcasts.

## Gateways refuse a former owner's signature

A gateway already has each account's record. If that has former owners, and a channel's certificate names another key than the present owner's, the gateway takes nothing that a publisher has signed for the channel.
Five tests of signatures became one, `checkSigned`. `UpdateAccount` waits for the gateways' leases, so the refusal holds once the command has returned.

Encoders with stream keys go on, under the old key's delegation. Ending that too would take every channel of an API off the air because its disk died.

Viewers' checks still accept the old key, since a certificate has no expiry. That needs a thief who also controls a gateway or the CDN.

## Staff cancel a withdrawal by its id

| Considered | Why not |
|---|---|
| A flag on the change of owner that cancels all | A restore carries changes of owner over, and finishes a waiting withdrawal again under its id. Carried over, "all" could take in one that the lost branch had paid. The money would be both paid and back |
| A command that cancels all | The same, when staff enter it again. A late copy would also cancel the new owner's |
| Carry a cancellation over by itself | One branch may have paid what another cancelled. Only staff know. Withdrawals are held after a restore, so they have time to enter it again |
| Forget the id of a cancelled withdrawal | A backend's retry would withdraw again |
| Remember it only as a withdrawal | The retry would be told of success, and no money would come |
| Put all of it in the deposit | This was the first form. It left the account without the reserve that it had. An `Unlock` now says how much came from there |

So `CancelWithdrawal` names one id, and `set-owner` lists the ids and cancels each, after the change of key. If the command dies between the two, `cancel-withdrawals` does the rest.
A repeat of `set-owner` cancels nothing, and says so, since the withdrawals may be the new owner's by then.

## An operator keeps its former keys

Restores knew an operator by its key, to tell it from a namesake. They now use its first key, as they do for accounts.

Operators are not in the gateways' feed, so they have no version with which to refuse a late request. The ledger refuses any former key instead, so a late copy cannot undo a later change, and neither can a restore.

Workers consent to an operator's name and not to its key, so they need not join again.

## Tests

`internal/ledger/money/theft_test.go` has the rules and the restores, and ends with the books balanced. `e2e/owner_test.go` runs the commands and a thief's publisher.

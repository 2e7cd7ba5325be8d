# A redo gave one customer's money to another of the same name

Replaced by [restore-by-replay](../../decisions/ledger/restore-by-replay.md).

Found by a model's reading of the restore, and shown in a unit test.

## How it showed

An account was created and funded after the backup. Between the restore and the redo, somebody else created an account of that name. The redo refused the old creation, and then gave the new owner the old fundings and channels.

## The cause

Lines of the change log name an account or an operator only by its name, which the restored ledger took for free.

## The fix

No account or operator can be created until `release`. Refusing the later lines instead would have left the first owner's money with no account to go to, since a name is never used again.

I first refused new channels too. But the logs of earlier releases have no creations, so their owners make channels again by hand before the release. A clash there moves no money, and `redo` lists it.

## Test

`TestNobodyTakesANameThatIsYetToBeRedone`, in `internal/ledger/money`.

## Cost

Sign-ups wait for `release`, with 409 from the API.

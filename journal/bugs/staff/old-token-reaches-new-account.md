# A forgotten account's token reached the next account of that name

Replaced in part by [lost and leaked keys](../../decisions/staff/lost-and-leaked-keys.md).

Found by a model-run test of restores.

## How it showed

An account and its customer's token were made after the backup. Staff restored with no change log, and another broadcaster then got the name. The first customer's token rotated the key of the second's channel, and was shown the new stream key.

## The cause

A token knows its account by name alone. The ledger never gives a name out twice, unless a restore makes it forget the first time. Tokens are in the API's folder, which a restore does not take back.

## The fix

The secret of a customer's token now ends with a hash of its account's owner and nonce. At each call the API reads the account, and answers 403 if the hash differs. The token's file has a hash of the whole secret, so the ending cannot be changed, and the file's format is as it was. A redo brings back both the owner and the nonce, so the token then works again.

The owner alone would not do, since the API uses the key that it holds for a name again. Revoking tokens when the API creates an account would miss an account that the command creates, or another API.

## What is left

A token that an earlier release made has no such ending, and goes by the name alone. Its account is older than the upgrade, so only a backup from before that account can lose it.

## Test

`TestATokenDoesNotReachTheNextAccountOfItsName`, in `e2e`.

## Cost

Each call with a customer's token makes one more read of the ledger, and its secret is 17 characters longer. A customer whose lost account is created again by hand through the API needs a new token.

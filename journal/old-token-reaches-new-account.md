# A forgotten account's token reached the next account of that name

Found by a model-run test of restores. **Open.**

## How it showed

An account and its customer's token were made after the backup. Staff restored with no change log, and another broadcaster then got the name. The first customer's token rotated the key of the second's channel, and was shown the new stream key.

## The cause

A token knows its account by name alone. The ledger never gives a name out twice, unless a restore makes it forget the first time. Tokens are in the API's folder, which a restore does not take back.

## Test

`TestATokenDoesNotReachTheNextAccountOfItsName`, in `e2e`, is marked as failing.

# A customer with no money filled every node's change log

Found by a model-run test of the operator's tools, on the change log that had just been rebuilt.

## How it showed

One token repeated a request that changed nothing, and added 16 to 23 GB a day to each log. The disks filled together, and all nodes stopped.

## The cause

Every field that a request named was logged, and nothing bounded how often an owner may change a setting.

## The fix

A request that changes nothing has no line, unless the ledger is paused. An account or operator may change settings twice a second, after a burst of 1,000 and two for each of its channels or workers.
Staff are not counted. So the API now tells the ledger when it rotates a key, ends a broadcast or deletes a channel for a customer.

## Test

`TestAnOwnerCannotFillTheChangeLog`, in `internal/ledger`.

## Cost

An owner past that pace is refused. At it, the longest lines still add about 200 MB a day.

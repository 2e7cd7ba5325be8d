# Open: deleted channels count for ever, and idle ones lie outside `memory_mb`

Found by model-run tests of an account's limits, and of a gateway's memory.

## How they show

An account that has made 100,000 channels can make no other, even if it has deleted them all. A gateway holds about 1 KB for each channel of the network, idle or deleted, and at a `memory_mb` of 128 that takes it past its bound.

## The cause

Nothing forgets a name. The money group keeps its account, so that nobody else gets its viewers. Its playlist group keeps its usage and its numbers. Every gateway copies every record.

## Why they are still open

Only thought through; no code was tried. Not counting deleted channels is one line, but then an owner with no money can grow every ledger node without bound, which is worse.
A cure has to forget a name in both groups once its usage has expired, and refuse a gateway that missed the deletion. Gateways would have to ask for a channel when it is first used.

## Tests

`TestDeletingAChannelMakesRoomForAnother` in `internal/ledger/money`, and `TestIdleChannelsFitInTheSmallestGateway` in `internal/gateway/registry`. Both are marked as expected to fail.

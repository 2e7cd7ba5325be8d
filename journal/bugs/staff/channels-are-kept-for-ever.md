# Deleted channels counted for ever, and idle ones lay outside `memory_mb`

Found by model-run tests of an account's limits, and of a gateway's memory.

## How they showed

An account that had made 100,000 channels could make no other, even if it had deleted them all. A gateway held about 1 KB for each channel of the network, idle or deleted. With a `memory_mb` of 128 it peaked at 216 MB, past its bound of 160.

## The cause

Nothing forgot a name. The money group kept its account, so that nobody else got its viewers. Its playlist group kept its usage and its numbers. Every gateway copied every record.

## The fix in the ledger

Only live channels count toward the 100,000. That alone would let an owner with no money grow every node without bound. So an account keeps its last 100,000 deleted channels, which is all that an earlier release could store, and older ones are forgotten.
Near the network's limit, the account that has deleted most loses its oldest.

The money group drops the record and blocks the name. Each playlist group's leader drops the playlist once it is quiet. 15 s after that the money group frees the name. Every node works from its own copies, so a crash loses no step.
A new name begins with more ends than any forgotten one had, so no late order for a name's last channel reaches its next. A gateway that missed a forgotten deletion is told to start over.

A filter of fixed size would have kept names reserved for ever, but one owner could fill it and so refuse everybody's names.

## The fix in a gateway

The registry has a share of `memory_mb`. While all channels fit, nothing changes. Past that it drops idle ones, and names those that somebody wants in its next read. The ledger leaves out changes that would not fit.
A channel whose key has been shown is kept apart, so that neither viewers nor another account can push it out. If a read fails, an unknown channel gets 503 and not 404.
With 100,000 idle channels, the same gateway now peaks at 61 MB.

Asking for every channel at its first use was simpler, but each failover in every network would then wait for the money group.

## Tests

`TestDeletingAChannelMakesRoomForAnother` and `forget_test.go` in `internal/ledger`, `money` and `playlist`. `TestIdleChannelsFitInTheSmallestGateway` and `channels_test.go` in `internal/gateway/registry`, and `TestAGatewayServesChannelsThatItHadNoRoomToKeep` in `e2e`.

## Cost

A forgotten channel's usage is gone, any account can take its name, and its broadcasts are numbered from 1 again. If a backup still has the old channel and `redo` gives the name to another account, that one inherits the old usage.
The store gives up 1/64 of a gateway's first 4 GB, and 1/128 of the rest. Both logs have a new command.

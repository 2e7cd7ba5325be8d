# A follower whose disk had hung said that it served

Found by a model-run test of the ledger's disks.

## How it showed

It was 44 rounds behind, and `/readyz` and `ledger members` called it `serving`. It gave workers frozen answers. `ledger remove` of a sound node was allowed, and stopped the ledger.

## The cause

Heartbeats and hellos need no disk, and serving meant only that a node knew its leader.

## The fix

A node whose write has been out for 2 s is stalled. It is not ready, shows as `waiting`, and sends polls on unless it leads. A change of members does not count it as up.

It stays apart from `Serving`, by which a leader tells gateways that it leads: where every disk is slow, somebody must.

## Test

`TestScriptAFollowerWhoseDiskHasHungDoesNotCountAsUp`, in `internal/raft/sim`.

## Cost

`/readyz` fails during any write of over 2 s.

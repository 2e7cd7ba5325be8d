# Moving every ledger node took the network down

Found by a model-run test of the operator's tools.

## How it showed

Three nodes were moved one at a time, and every folder got each new `network.json`. When the last old node left, no gateway served.

## The cause

Programs read the file once. They follow a hint to a leader that it does not name, but need a node that it does to give the hint.

## The fix

A loaded network reads its file again, at most once a second and off the caller's path. Calls, playlist links, disputes and evidence all take their addresses from it. A file that is torn, missing or another network's is passed over.

Learning the members from the ledger was suggested. An API that is idle through the move would learn nothing, and the members' addresses need not be those by which outsiders reach them.

## Test

`TestRunningProgramsFollowTheLedgerToNewAddresses`, in `e2e`, and `TestALoadedNetworkFollowsOnlyASoundFileOfItsOwn`, in `internal/identity`.

## Cost

One small read a second in each busy program. Disputes go to as many nodes as the file had at the start, so a ledger that has grown still needs a rolling restart of gateways and referees to use all.

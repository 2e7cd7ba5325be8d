# Disputes were not filed with a ledger node that had been added

Found by a model's reading of [the docket](evidence-lost.md).

## How it showed

Only in a test. After a ledger had grown from one node to three, running gateways and referees still used the first alone. With that one down, no dispute was filed or heard.

## The cause

They counted the nodes once, at their start. Only the addresses followed the network file.

## The fix

The docket starts and ends its loops as the file names nodes, and counts its majorities by the file of the moment. Nodes also [copy from each other](dispute-lost-with-every-node.md), so an added one has the disputes before any file names it.

## Test

`TestNodesThatAreAddedAreFiledWithAndHeard` in `internal/ledger/docket`.

## Cost

None.

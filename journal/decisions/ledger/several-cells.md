# Several cells

## The problem

[One cell](cells.md) outlasts a money group that is silent, but both run in the same three processes. A crash in the money code, or the loss of those machines, still stops every channel.

## The design

A cell on nodes of its own is a Raft cluster with the same groups as the ledger. Its group 0 is a mirror of the catalog.
Each gateway, referee, recorder, worker and channel is in one cell.

# Evidence that was not yet filed lay outside `memory_mb`

Found by a model's reading of [the docket](evidence-lost.md). It was not shown on separate processes.

## How it showed

While one ledger node was down, a gateway kept up to 256 MiB of sources and outputs for it. The smallest gateway has 128.

## The cause

Each node had a queue with a fixed bound, which the gateway's budget knew nothing of.

## The fix

Evidence leaves memory as soon as the gateway's disk has it, or a majority of the nodes. It is read back only for a node that answers, one dispute at a time.
What is in memory meanwhile counts in the budget. That is never refused, since the bytes are there already, and others get that much less. Only if neither the disk nor the ledger takes anything, and the evidence fills the whole budget, is a dispute filed without.

## Test

`TestUnfiledEvidenceIsOnTheDiskOrCountedAndBounded` in `internal/ledger/docket`.

## Cost

While a dispute is being sent, it takes twice its size of the budget for each node. On a small gateway that can refuse a sender that is past its reservation.

# Two nodes that lacked disputes vouched for each other

**Found by** a model-run test that tried to break [the copying of disputes](dispute-lost-with-every-node.md).

**How it showed.** One node was down while 112 disputes were filed, and another then lost its disk. Both said `serving` with under 20 of them, while the rest came over a slow link from the third. Staff replaced that one too, and 21 were left.

**Cause.** A node counted itself toward the majority that it must have copied from, though its disk was empty.

**Fix.** It must have been through the list of every peer that answers. If one first answers later, the node stops saying `serving` until it has.
A majority without itself, as in Raft's recovery, would have kept two nodes of three from being ready after a restart: an old disk cannot be told from an intact one.
The same mistake was in `ledger add`, which returned once the log was copied. The guide removes a node next, which may be the only one. It now waits until the new node serves.

**Test.** `TestNodesThatLackDisputesDoNotVouchForEachOther` in `internal/ledger/docket`. The wait of `ledger add` has [its own](remove-while-disputes-copy.md).

**Cost.** A node whose peer is paused or cut off is ready up to 3 s after its start.

# A gateway said 404 for a live channel of another cell

**Seen.** Two outside tests, both without the money group: the channel was new since a cut, or the gateway had no room for it.

**Cause.** A name that the copy lacked was taken for one of the gateway's own cell, whose playlist group had never heard of it.

**Fix.** In a network of several cells, a 404 needs the ledger's word that the channel is this cell's, deleted or absent. Otherwise it is a 503, which no cache keeps. The request still goes to the gateway's own cell first, so its channels are served as before. Asking every other cell would give the viewer a 200, but would let made-up names multiply requests in an outage.

**Test.** `TestOnlyTheLedgersWordRulesOutAnotherCell` and `TestAChannelThatMayBeInAnotherCellIsNotCalledMissing`.

**Cost.** A 404 for a name that the copy lacks takes one more read of the ledger. Without the money group, a made-up name gets 503.

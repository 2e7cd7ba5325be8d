# A test's outage began before its gateways knew the channel

**Found by** CI, on a commit that had changed nothing near it.

**How it showed.** `TestCellsOnTheirOwnNodesOutlastEveryMoneyNode` could not start a broadcast 8 s after it had killed every money node: "the gateway is out of touch with the ledger".

**Cause.** The test made the channel `idle`, waited until the cell had standby money for it, and killed the money group. That wait took 14 to 524 ms in eight runs, and a gateway reads the money group every 250 ms.
So the gateway that the broadcast was passed to had sometimes never heard of the channel: once in those eight runs, at 118 ms. The manual says that a channel made in the last quarter of a second waits for the money group.

My first guess was the cell's floor, which stops a gateway whose copy is behind. Only a change that takes something away raises it, and the test had made none by then.

**Fix.** The test waits until each gateway has read the money group since, by its `money_silence_seconds`. No assertion changed. The test of a lost cell had the same race, behind more set-up, and waits too.

**Not chosen:** to hold `channel create` until every gateway has the channel. One dead gateway would then slow each creation by its lease, to close a window of 250 ms before an outage.

**Checked for the same mistake:** the other tests that stop the money group first have the channel on air, or wait 2 s.

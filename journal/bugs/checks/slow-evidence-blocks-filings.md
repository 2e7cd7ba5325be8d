# Evidence that was slow to upload blocked every later dispute

Found by a model's reading of [the docket](evidence-lost.md), in a test of the core. It was not shown on separate processes.

## How it showed

A node gave any request 10 s to come. Evidence can be 64 MiB, so on a slow line it never came, and its gateway sent it again for ever, ahead of all other disputes and rulings.

## The cause

One time limit served for every size, and the queue never passed over its head.

## The fix

Evidence has 30 s, and then its time at 1 Mbit/s, at both ends. Only the network's own keys get that long. A filing that fails goes to the back of the queue.
A conviction's evidence had the same limits, on its way to a node and between nodes, and now has the same time.

Sending the bare claim first would accuse sooner. But a referee closes a dispute that has had no evidence for 40 s, and that would free the cheat.

## Tests

`TestLargeEvidenceIsFiledOverASlowLineAndNoFilingBlocksTheRest` in `internal/ledger/docket`, and `TestEvidenceMayTakeLongerToComeThanOtherRequests` in `internal/ledger`.

## Cost

A dispute still waits while the one before it is being sent to that node.

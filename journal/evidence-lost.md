# A dispute was lost with its gateway, or after 30 s

Found by a model-run test that followed up the known weak points of checks.

## How it showed

A cheat's check differed while no referee was linked. It was never convicted if the referee came back after 33 s, or if the gateway was restarted meanwhile. Other gateways never knew that it was accused.

## The cause

The evidence was in one gateway's memory, and only that gateway could bring it.

## The fix

The docket, in `internal/ledger/docket`. A gateway files each accused output with every ledger node: the receipt, the output and the source. Each node syncs them to its own folder. Gateways and referees list all nodes four times a second, and merge what they hear; a ruling outranks an open dispute.
Every gateway checks all the work of a worker with an open dispute. A referee takes up one that has been open for 4 s, so no gateway has to live. Both parties go on working: benching them would let one cheat bench its checkers.

It is outside the replicated log, for three reasons. A source would hold up the tickets that listings wait for. A dispute can be filed with no quorum, which is when the worst cases arose. And rulings only rise, so copies merge without an order.
A node that missed a ruling cannot reopen it, and a dispute that is heard twice does no harm.

**What is left.** A gateway has no disk. If it is killed before any ledger node or referee has had the dispute, nothing that knew of it remains.
A disk would shorten that time from an outage's length to a sync's, but not to nothing: the gateway can die between reading a receipt and any write. To everybody else that is a gateway that died just before the receipt came, and no referee has found anything.
The segment's next gateway checks every job, so one cheat still gets nothing listed. `TestADisputeOutlastsAGatewayThatIsKilledWhileItReachesNobody` shows the loss, and is marked as expected to fail.
Nodes also do not copy disputes from each other, so one is lost if every node is replaced before a referee has ruled. That was not attempted, for lack of time. `TestAnOpenDisputeOutlastsTheReplacementOfEveryNode` is marked for it.

## Tests

`TestAFailedCheckOutlastsItsGatewayAndBindsTheSameBytesInAnotherBroadcast` in `e2e`, `TestAWorkerThatIsAccusedAtAnotherGatewayIsCheckedUntilTheRuling` in `internal/gateway/scheduler`, and the tests of `internal/ledger/docket`.

## Cost

A new service, `DocketService`, and a folder `disputes/` with files of version 1. Each gateway and referee holds one more connection to each ledger node, and makes four small calls a second on it. A dispute costs each node up to three synced files for each party.
With no referee, both parties' work runs twice for up to a day. A gateway that stops waits up to 10 s more if the ledger's nodes have not taken its disputes.

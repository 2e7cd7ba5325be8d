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

That left a dispute in memory alone while no node could be reached, and a gateway that was killed then lost it. A disk had been put off, because it cannot close the window, only shorten it from an outage to a sync.
Now a gateway writes each dispute to `gateway.dir`, in the nodes' own format, while it sends it. It removes the files once a majority has it, and reads what is left before it serves. No node waits for that disk.
A config that names no folder gets one beside its key, or in systemd's state folder, so the shipped unit needs no change. Only if that cannot be written either does the gateway run without, and say so: refusing to start would stop a read-only deployment that worked before.

**What no gateway can do.** It can die between reading a receipt and the end of the first write or send. To everybody else that is a gateway that died just before the receipt came, and no referee has found anything.
A gateway that reaches nobody and then loses its disk is the same case. The segment's next gateway checks every job, so one cheat still gets nothing listed.

## Tests

`TestAFailedCheckOutlastsItsGatewayAndBindsTheSameBytesInAnotherBroadcast` in `e2e`, `TestAWorkerThatIsAccusedAtAnotherGatewayIsCheckedUntilTheRuling` in `internal/gateway/scheduler`, and the tests of `internal/ledger/docket`.
For the disk: `TestADisputeOutlastsAGatewayThatIsKilledWhileItReachesNobody` there, `TestAGatewayFindsAFolderForItsDisputes` in `internal/gateway`, and `TestADisputeOutlastsTheDeathOfItsGatewayInAnOutageAndThenEveryDisk` in `e2e`.
On real processes, with the ledger and the referee down and the gateway killed 0.5 s after the check, the cheat went free without the disk, and is convicted with it.

## Cost

A new service, `DocketService`, and a folder `disputes/` with files of version 1. Each gateway and referee holds one more connection to each ledger node, and makes four small calls a second on it. A dispute costs each node up to three synced files for each party, and its gateway as many.
With no referee, both parties' work runs twice for up to a day. A gateway that stops waits up to 10 s more if the ledger's nodes have not taken its disputes.

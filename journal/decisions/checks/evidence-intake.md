# Evidence at the ledger's pace, and disputes without polling

Replaced in part by [one hearing](one-hearing.md).

## The problem

With 150 gateways at real sizes, the ledger's ingress rose from 0.13 to 5.7 Gbit/s once sixteen cheats were caught. Trouble makes doubts, and each doubt carried a source and an output to five nodes.
The only limit was each gateway's own 1 MiB a second, after a burst of 64. Reading the code found three more multipliers:

- A node that saw a dispute in its peers' lists fetched the evidence from all four at once, while the gateway's own copy was arriving.
- A referee asked all five nodes for evidence, and used the first answer.
- Every gateway listed every node's disputes four times a second: 2,000 calls a second with 100 gateways, and 89,438 of the 200,000 calls in a run of `many-gateways`.
  Once a minute each node began a new era, and sent every gateway its whole docket, of up to 1.8 MB.

## Evidence

| Option | Verdict |
|---|---|
| File only hashes, and keep the bytes on gateways | A gateway's death then frees the cheat, which is what [the docket](failed-checks.md) is there to prevent |
| Wait a few seconds for a ruling before sending evidence | It saves most of the bytes, and has the same hole for those seconds |
| Divide the allowance by the number of gateways | One gateway that catches a cheat gets a 150th of the rate, while the ledger is idle |
| Let HTTP/2's flow control hold senders back | Each connection first delivers its window of 1 MB, and claims wait behind evidence |
| **The sender offers, and the node asks for one piece when it has time** | Chosen. One rate for all senders, in the node's order of need |

A node takes 8 MiB a second. A small piece counts as 256 KiB, since it takes as many syncs, on the log's disk. Priority needs no queue: a piece is asked for while the node is less than its *lead* ahead of that rate.
That is 2 s for a conviction's evidence and for the first against a worker, 1 s for more, and 0.5 s for a doubt. Copies between nodes take the same turns, so each node gets each piece once.
A piece also counts for at least ten times as long as its write took, so a node whose disk or CPU is short asks for less.
A node that is still catching up after a start does not wait, since it is not serving until it has.

The bound is 67 Mbit/s a node, where the ledger took 5.7 Gbit/s. `TestANodeTakesEvidenceAtOneRateFromAnyNumberOfGatewaysAndLosesNone` holds it for 1 and for 30 gateways.

One run each, with 24 channels of 6 Mbit/s, four cheats, no referee for 12 s, and three nodes on links of 150 Mbit/s:

| | A listing's commit, mean | Packets that the links dropped | Cheats convicted |
|---|---|---|---|
| 0855db6f | 66.0 ms | 1,283 | 4 of 4 |
| With offers | 13.7 ms | 34 | 4 of 4 |

So evidence can still delay a commit on a link that narrow, since a piece travels as fast as TCP sends it. On 1 Gbit/s one piece takes 18 ms.

### The hole that this opened

The claim must not wait for its evidence, because it bars the bytes at other gateways. But a referee closed a dispute whose evidence no node had after 40 s.
So a gateway that died between the two, and came back a minute later with the evidence on its disk, would have freed a cheat that was convicted before.

A longer wait only moves the hole, and meanwhile an honest party has all of its work bought twice. So a claim now says that its evidence follows. No referee closes such a dispute, and its worker's bond stays.
After a minute it stops adding checks, and it is open again when the evidence comes. The cost is a bond that is held for a day if the gateway is lost for good.

## Polling

| Option | Calls a second, with 100 gateways | |
|---|---|---|
| Each gateway lists each node | 2,000 | Before |
| Long polls | About 200 when calm, and 2,000 again in trouble | Not built |
| **The leader's changes ride in `Sync`** | **0** | A gateway cannot dispatch without `Sync` anyway |

Referees and nodes still list every node: 160 calls a second with four referees and five nodes, whatever the number of gateways.

My first design sent a gateway the whole docket when the leader changed. That is 270 MB for 150 gateways, inside a call with a timeout of 2.5 s, just after an election.
A new leader now sends its changes as they come, and 32 older disputes with each read, newest first. The gateway keeps what the old leader said until the new one has said all. Doubts are not sent to gateways, which never used them.

### What it costs

A gateway used to hear of a failed check from any node that it could reach. It now hears only what the leader has, directly or copied from another node.
That missed a dispute on a node that was cut from the leader, so [gateways now poll such nodes](../../bugs/checks/failed-check-on-a-cut-off-node.md).
A bar that only the leader had is lost for a while, if that dies before another node has copied it.
A segment that is sent again has every job checked anyway, so those bytes then need two operators who collude.

## A wrong guess

I first asked, at every poll of every offer, whether the node would keep each piece. On a full docket that is a pass over 4,096 records, for up to 32 pieces, ten times a second for each gateway.
It is now asked only of the piece whose turn it is.

## What a full docket keeps

Disputes that have a ruling go first. The rest of the room is shared out among the accused, and a worker's share among the workers that it differed from.
Each such pair keeps its oldest disputes, and a referee takes the pairs in turn. It takes up whatever has been open for 4 s, and closes a dispute whose evidence no node has kept.

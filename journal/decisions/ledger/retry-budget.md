# A budget for retries

## The problem

Starved of CPU, the ledger of 0855db6f had no leader a minute after the load had ended. Its callers kept it down.
A call that found no leader tried the next node every 20 ms, and slowed to 500 ms only after 10 s. `Sync` gives up after 2.5 s, so it never slowed past 125 ms.
A slow leader had the same effect: each follower named it, and the call moved on to the next follower. A gateway has four such calls open, and had one more for each verdict.

So the load on the nodes was highest during an election, or when the leader was short of CPU.

## Options

| | |
|---|---|
| Back off sooner | Every listing waits for a lodging, so the back-off adds to each failover |
| A shared budget alone | With four tries a second, finding one of five nodes takes up to a second |
| **A node holds a repeated call until it knows a leader that the caller has yet to try, and a budget covers the rest** | Chosen |

A repeated call names the nodes that have been silent. A node that knows no other leader waits up to a second for one. So a caller learns of an election within a tick of 25 ms, and asks each node about once for it.
A first attempt is never held, so tools that ask one node get their answer at once.

All calls of a client share 4 searches a second, after a burst of 16. That covers nodes that are dead or name each other. A call that has no budget goes to whichever node has since answered another call.

## What it gains

`TestManyCallsShareOneBudgetAndAllEndSoonAfterTheTrouble` has 60 calls through 10 s of trouble: no leader, dead nodes, stale hints, or a slow leader. They make at most 232 attempts, and all end within a second after it.
By calculation, the old rule had each call make about 85, which is 5,000 in all. `TestACallFollowsAnElection` still ends within 50 ms of the election.

In full runs in which the ledger was starved and held elections, failed calls for each successful `Sync` were 1.3 before this change, and 0.6 in a far harder squeeze after it. Other changes came between those runs.

My first version had each held call look at the leader every 25 ms. With thousands held, that was 5% of a starved ledger's CPU. They now share one watcher.

## Handshakes

A link that is silent for 3 to 6 s is dialled again, and a worker tries every node. In a squeeze with 100 gateways, handshakes were the largest single cost: 92 of 612 ms a second.
Go ran each to its end before the node's next heartbeat, so more links timed out. After the CPU came back, leaders changed for 8 s.

Handshakes now take turns, in a queue for each protocol, so another node never waits behind workers. Each is followed by a rest as long as itself, and one that has waited 1.5 s is dropped.
A semaphore alone would do nothing on one thread, where no two handshakes overlap; the rest is what empties the run queue.

| One run each, with the watcher changed too | Handshakes, ms of CPU a second | First leader after the CPU came back |
|---|---|---|
| 100 gateways, before | 92 | 3.5 s |
| 100 gateways, after | 36 | 0.1 s |
| 40 gateways, before and after | 46 and 22 | Not read |

## What sheds, and what was not added

I expected to need a limit on calls at the nodes too, with priorities. Calls turned out to limit themselves:

- Each gateway has one `Sync`, one `Lodge`, one `BuyBooks` and one `Report` open at a time. A slow ledger gets fewer, larger calls.
- Raft's batches grow as the node slows, so a command costs less just when CPU is short.
- Evidence [waits at the gateways](../checks/evidence-intake.md).
- A gateway that has not heard the ledger for a second buys no work.

[The measurements](many-gateways.md) have the squeezes.

Other retries were read, and left: a playlist link redials a dead node ten times a second, which costs the node nothing, and a live one at most every 2 s.
A gateway asks one other gateway for its state four times a second, or four while it is in trouble, so what each is asked does not grow with their number.

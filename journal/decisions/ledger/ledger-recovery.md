# Recovering a ledger node whose disk may be old

## The problem

Raft assumes that a disk remembers. With the rule switched off, the simulator lost a committed command
by its sixth seed. A node cannot tell an old disk from a good one, so whatever is done must be done at every start.

## Options

| Option | Why not, or why |
|---|---|
| A new member id for a lost disk, as etcd advises | It needs someone to know that the disk was lost, and a working quorum, which a restart of all nodes lacks. Not built. |
| Ask enough peers for their term and log | Enough for three nodes, where the node asks everybody. Not enough for five: see below. |
| Ask, and force an election at every start | Would fail the requests in flight in every group at each rolling restart. Not built. |
| **Ask, and carry incarnations on every packet** | Chosen. It costs 16 bytes a node in each packet, and a follower's restart causes no election. |

With five nodes, a starting node asks three of four. The fourth may be a leader that holds its acknowledgement of
an entry that the three have not seen yet, or a candidate that holds its vote. One more acknowledgement then commits
an entry that has two copies. But that one must come from a node that was asked, so it can bring the news.

etcd's library cannot forget a follower's progress, and panics when a heartbeat commits past a follower's log. The
leader therefore removes and adds the follower in its own tracker, with a stand-in that keeps the majority from
shrinking in between. A node drops whatever was addressed to an earlier incarnation.

## Staying live

- The floor is the lowest that any large enough set of answers gives, and the node keeps asking. With the highest
  answer, a node that showed an uncommitted tail and then died would block all elections.
- A node that is behind may acknowledge entries once it has its answers. Otherwise nothing could commit after a
  restart of all nodes. This is safe because it has the highest term, and acknowledges only what it has synced.
- With an even number of members a node needs one answer more than the arithmetic asks. That covers the rosters before
  and after, which a leader may still or already be using. The price is that four nodes restart no better than three.

## What random faults did not find

Each part of the rule was removed in turn.

| Removed | Caught by |
|---|---|
| The whole rule | Random faults, seed 6 |
| The floor on votes | Random faults, seed 7 |
| Waiting for the sync | Random faults, seed 43 |
| Taking the highest term | Not by 300 seeds; a scripted case |
| Not voting in that term | Not by 300 seeds; a scripted case |
| Forgetting acknowledgements; giving up an election | Scripted cases; not tried on seeds |

I had expected seeds to find them all. They need several events within one round trip, so `script_test.go` plays
them exactly. The seed numbers are those of the simulator at the time.

## What failed

Both of these passed the simulator, whose operator is patient and leaves removed nodes running. The test that
replaces every member over real sockets found them.

- A node was added before it had its answers, with one of three dead. As a member of four it then needed the dead
  node's answer, and the other two were no majority. A node must now say that it is informed before it is added.
- A leader removed itself, reported success and was stopped, before the others had learnt of the commit. Restarted,
  they waited for it. A change is now complete only when the members report it on disk.

Seed 946 looked like a third: a new node never got its snapshot. The leader was saving one to a stalled disk, and the
simulator's healing had not ended that 32 s stall. The fault was in the simulator.

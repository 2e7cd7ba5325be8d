# A recorder's lease comes from most nodes, and its stand-in hands it back

## The problem

One ledger node's view made a recorder the owner of a channel. If each of two recorders reached only a different node, both answered for the live recording, and it could be a segment shorter at another gateway.

A lease from most nodes [was built before, and undone](../../bugs/recording/two-owners-in-a-split.md): an owner that stalled for 2.8 s then left viewers waiting for over 5 s. The guess was that no recorder had a majority meanwhile.

That guess was wrong. The released code, with one node's lease, is nearly as slow once the stall falls at a random moment. A recorder that had been absent for an instant always waited 2 s, in case a stand-in had been told of it.

## The decision

- Each answer of a node lists the recorders that it counts as present. A lease needs most nodes to name its holder, within 2 s.
- A recorder repeats in each call the last list that it took from that node, and has by then ended every lease that rested on an earlier one. So the node knows when no stand-in relies on a list without the owner, and tells the owner. The 2 s now apply only if the stand-in is silent.
- While a lease changes hands, the next call comes after 100 ms, and not 500.
- A new lease waits for a feed that was asked for after the majority had formed. Only such a feed has all that the last holder can have shown.
- A node that cannot give a feed, because its archive is full, still gives its view.

Until version 8 is active, the feed's node alone grants a lease, as before.

## What each part gains

These are the longest waits of a viewer who asks every 70 ms, on the simulated clock of the recorder's tests. Each cell is 60 runs with the fault at a random moment: the median, the longest, and how many took 4 s or more.

| | The owner stalls for 2.8 s | It dies | It restarts at once |
|---|---|---|---|
| `6ed46092` | 3.4 s, 4.9 s, 28 | 3.15 s, 3.55 s, 0 | 0.65 s, 0.7 s, 0 |
| Most nodes and quick calls, with no handing back | 5.05 s, 5.2 s, 35 | 3.25 s, 3.65 s, 0 | 0.25 s, 0.3 s, 0 |
| Most nodes and handing back, with no quick calls | 3.85 s, 4.5 s, 13 | 3.55 s, 3.95 s, 0 | 0.65 s, 0.7 s, 0 |
| **All three** | **3.05 s, 3.2 s, 0** | 3.25 s, 3.65 s, 0 | 0.25 s, 0.3 s, 0 |

So the test's limit of 4 s stands.

## What it costs

- A dead owner is replaced 0.1 s later.
- While no recorder reaches most nodes, a live recording's playlist waits or gets 503. Recording goes on, and ready recordings play.
- A call that arrives after its recorder has given up on it, 5 s late, carries an old list. If that falls in the 2 s after an owner's return, that one node could grant too early.

`lease.go` had 75 lines, one duration and a lease of three fields. It now has 102 lines and the same, beside `majority.go` and the node's `present.go`. One duration is new, the 100 ms.

## How it is tested

`TestNoTwoRecordersHaveALeaseWhicheverNodesEachReaches` cuts the links between three recorders and three nodes at random for nine minutes, restarts nodes, and counts the leases every 13 ms. 60 seeds passed.
With one node's lease it fails 3 of 3 seeds, and so it does if a node does not wait for the stand-in.

# One leader for all groups, and one rule for batches

## The problem

In `kestrel` five ledger nodes took 3.1 cores for 3,000 segments a second. And with ledger nodes in three sites 70 ms apart, the median wait
grew by 140 ms, against a target of 120.

Both had one cause: each group had its own leader. A profile of a node was flat, with a third in system calls and 5% in the playlist machine.
Each of five leaders made about 170 batches a second, and each batch cost four packets out, four back and up to five syncs. So every node synced
700 times a second. And most channels had their leader in another site, which put a round trip before the commit's own.

The lease was suspected, since streaming had just added it. It rides in batches that are made anyway, and [the command that it replaced](leases.md) cost the same.

## Options

| Option | Judgement |
|---|---|
| Longer batches | Halves the cost for each doubling, but adds to the one commit that is waited for. Not tried again; see [the first figures](ledger-batching.md) |
| Send at once only to a majority, and to the others now and then | Not built. It saves at most two followers' 0.2 cores each, and the commit then waits for the slower of two disks, not the second of four |
| No lease | Not built. It saves bytes and no batches |
| One playlist group | Not built. The number of groups is fixed when a network is made, and one node cannot lead ten times the load |
| **Lead all groups from one node, and move only busy ones away** | Chosen. The core already puts all groups in one packet and one sync |
| Fit the node's threads to its load, as a gateway does | Below. Not kept |

A group is busy from a rate of log that follows the smallest member's cores: about 500 channels a core, over all groups.
Each leader decides from its own count, with a lower limit if it is the group's own node. Nodes therefore need not agree on whether a group is busy.

The first live member besides the leader stands 75 ms before the others. Otherwise each group would elect a different node, and then have to move.

## Measured

`BenchmarkLedger` with five nodes, 800 workers and all money traffic, for 12 s on six cores of a very busy AMD EPYC. Each node was allowed 32 threads, or 8 with 100 gateways.
*Wait* is what the commit and the read add to a segment.

| Channels, gateways | Build | Cores a node | Busiest | Syncs a second | Context switches a second, all five | Wait, p50 ms | p99 |
|---|---|---|---|---|---|---|---|
| 6,000, 10 | Before | 0.42 | 0.43 | 746 | 52,700 | 6.1 | 20 |
| | **After** | 0.28; 0.25 | 0.62; 0.60 | 217; 219 | 29,300; 28,200 | 5.5; 5.4 | 14; 14 |
| | After, on 4 threads | 0.23 | 0.50 | 227 | 23,400 | 4.8 | 11 |
| | After, on 2 threads | 0.22 | 0.44 | 211 | 17,100 | 6.4 | 22 |
| 15,000, 100 | Before | 0.52; 0.55 | 0.75; 0.81 | 435; 429 | 40,700; 42,800 | 17.6; 18.6 | 74; 90 |
| | **After** | 0.45; 0.44 | 1.26; 1.23 | 107; 107 | 22,600; 23,400 | 15.0; 16.2 | 75; 96 |

The gateway's governor would choose two threads at this load. That saves a further 0.2 cores in all and lengthens the wait, so the ledger does not use it.

**A third run of the last row collapsed**: 21,850 calls failed, with no election. The generator was itself 783 ms late at p99, so the cores were short, but the old
build was not run in the same conditions. One leader does need more of one machine: twice the CPU of a spread one at this size.

With 20,000 channels in two groups, both moved to nodes of their own, and the wait was 6.2 ms. Nothing here was run on more than one machine.

| `three-sites`, one run each | p50 | p99 |
|---|---|---|
| The same load with no delay | 33 ms | 65 ms |
| Before | 174 | 209 |
| **After** | 103 | 132 |

## One rule for batches

There were five: 4 ms between batches, more with over ten gateways, the same between a gateway's writes, 4 ms between read index requests, and 10 ms between lodgings.
The second and third counted gateways that were linked, so a hundred idle ones cost 19 ms.

Now a batch is followed by a rest of 0.1 ms for each packet that it cost. A follower counts as 6, and so `kestrel` stays near the 4 ms that had been found best.
A gateway counts as one, if it asked for something in that batch. Gateways space their writes by half the time that requests wait for a batch. Read index requests and
lodgings have one in flight, so the node's batches pace them. The first table was measured with 50 µs and 16, and with gateways that wrote at once.

The answers of a batch now wait for all of its groups, and leave in one packet to each gateway. A poll every 20 ms sends them if one group is stuck.

## Slower elections are gone

After a peer's brief silence, a node used to triple its election timeouts for 30 s. Only the simulator ever showed a gain: twenty stalls of 800 ms cost one election in place of twenty.
But an election ends such a stall after 400 ms, so the count was no harm in itself. The price was certain: a dead leader was replaced after 1.2 to 1.65 s,
which alone misses the target for failover. No benchmark run above had an election, though the machine's load was often three times its cores.

## What went wrong

- **A leader that only its peers could reach stopped every channel.** Raft saw nothing wrong. Spread leaders had the same fault for a share of the channels, and for all if it was the money group's.
  Each node now tells the others how many gateways it is in touch with, and one with under half of another's count for 500 ms hands on. A gateway in the minority still sends its encoders away.
  Forwarding through a follower would serve that one too, and was not built. In such an outage a publisher asked each gateway four times a second; it now asks one of those that refused.
- **The first limit was 2 MiB a second for a group, whatever the machine.** It was chosen on loopback, where packets are cheap. On real machines with two cores, `kestrel`'s one leader used
  about 1.7 cores with its tunnel, and handled 35,000 TCP segments a second. With the same channels on 40 gateways the network collapsed. So the limit now follows the cores, and a packet counts twice as much.
  In the benchmark with 40 gateways and two threads a node, the groups now spread, and the first node's segments fell from 29,700 a second to 15,800. A slow ledger still does not slow admission.
  It is at least spared an Open behind each decision that has waited 300 ms. With all five nodes on one core, and busy loops beside them for 12 s, 800 channels reached a p99 of 1,460 ms and recovered; that was too light to repeat the collapse.
- **A clean stop cost 500 ms.** The leader handed its groups on in 30 ms. The next one still took it for fit, began to hand them back, and held all commands until that timed out.
  A rolling restart in the lab showed it. A leader now says that it is leaving as it does so, and the worst wait through three restarts fell from 605 ms to 110.
- Two tests relied on groups having different leaders. One failed, and the other passed while testing nothing. `ledger.spread_kb_s: 0` gives them that again.

## Spreading later

The limit of 500 channels a core was set after a two-core leader collapsed under 40 gateways. But that cost was in packets, which the pace of batches now bounds, and the limit spread 6,000 channels on any node
of under 12 cores. Every node then synced 790 times a second in place of 230.

The limit is now 4 MiB a second on any machine, or about 14,000 channels. It is where a segment costs no more with spread leaders than it does with one leader at 6,000.
A limit that follows measured CPU was considered, and not built: on machines that are short of CPU it would spread the leaders, and so take more of it.

`BenchmarkLedger` with five nodes and their load on one quiet machine of 8 cores, and no money traffic. CPU is summed over the nodes.

| Build | Channels, gateways | Threads a node | µs a segment | Wait, p50 and p99, ms |
|---|---|---|---|---|
| Before | 6,000, 10 | 8 | 1,119 | 5.5, 11 |
| After | 6,000, 10 | 2 | 630; 596 | 7.0, 12 |
| | | 8 | 659; 733 | 6.7 to 7.4, 12 |
| | | 32 | 761; 752 | 7.2, 13 |
| | 6,000, 40 | 2 | 494 | 8.1, 14 |
| After, which spreads them | 15,000, 10 | 8 | 518 | 6.3, 32 |
| | 18,000, 30 | 8 | 400 | 7.3, 67 |

With 40,000 channels that machine was short of cores, and fell seconds behind. The two-core leader with 40 gateways was tried only on loopback.

One leader adds about 1.5 ms to the median wait, since its batches rest for all ten gateways.

**Followers apply once a tick.** Each batch woke four goroutines on each follower, for commands that nobody there waits for. By itself, in two pairs on a shared machine, this took 693 µs to 615, and 539 to 470.

With that, a quiet machine gave 447 to 474 µs on two threads and 517 to 589 on eight, with a median wait of 6.3 ms. A second machine gave 632 to 663 on eight. So the target of 500 holds only on small nodes.

**The gateway's governor, again.** It would give every node two threads at this load. In turn with the plain build, on that second machine:

| Load | Plain: µs; wait at p99 and p99.9, ms | Governed |
|---|---|---|
| 6,000 channels | 632, 663; 14, 17 | 546, 549; 15, 19 |
| With payments and viewers | 739, 785; 15, 18 to 21 | 691, 660; 17, 23 to 25 |
| 18,000 channels and 30 gateways, once | Fell 9 s behind. The load's own process was 4.8 s late, and an earlier run was whole | 293; 35, 49 |

It saves a quarter of a core in the whole network, and adds 2 to 5 ms to the tail that matters. It is left out, and `GOMAXPROCS=2` gives the same trade to whoever wants it.

The profile is now flat: a quarter is system calls, an eighth is waking threads, and no function has 3%. What is left to try each costs something.

| Idea | Why not now |
|---|---|
| Longer rests between batches | It adds to every segment's wait, to save half a core in the whole network |
| Send at once only to a majority | By estimate a fifth less CPU, but a commit then waits for the slower of two disks |
| A plain file in place of Pebble | About a tenth less, for a new stored format |

## What a node needs

This is for 6,000 channels and 10 gateways, with five nodes on one quiet 8-core AMD EPYC, in two to six runs. The wait is what the ledger adds to a segment.

| `GOMAXPROCS` | Busiest node, cores | Memory a node | CPU a segment, on all nodes | Median wait | p99 |
|---|---|---|---|---|---|
| 2 | 0.5 | 320 MB | 447 to 474 µs | 6.4 ms | 11 ms |
| 8, with payments and 5,000 viewers | 1.0 | 350 MB | 739 to 785 µs | 7.3 ms | 15 ms |

# A ledger node under ten times the load

## The problem

In [`tenfold`](../measurements/scale.md), each ledger node had a heap of 3 to 5 GB, and half of its commits took over 16 ms. A segment waits for two.

`BenchmarkLedger` in `internal/ledger/load` runs real ledger nodes, a process each, and drives them through the gateways' client. Every channel
opens and decides a segment each 2 s, and has one blocking reader. *Seen* is what both commits and the read add to a segment's wait.
All runs had six cores of a busy AMD EPYC and one disk, for the nodes and the generator together, so trust memory and CPU before tails.

Five nodes do not fit there at the full rate. **One node that leads every group** does. It has the whole state and five times a leader's work, and
no replication. Five nodes at a quarter of the rate cover that.

## What was wrong

| Cause | How it showed |
|---|---|
| Forty groups | Every node holds every group, so more groups only make smaller log entries. At 20,000 channels there were 7,900 entries a second, of 2.5 commands each |
| The collector | A million entries of eleven objects each. With it off, p99 of *seen* fell from 220 to 46 ms |
| Copies | The last snapshot, and up to two stretches of log, each one to two snapshots long |
| Snapshots on the group's goroutine | 19 ms for each 1,500 channels, which is why there were so many groups |
| Two timers in a row | A command waited for its group's 4 ms, and then for the node's |

## Options

| Option | Outcome |
|---|---|
| **Freeze the state, and stream it to disk beside later commands** | The group stops for 0.07 ms for each 1,500 channels. The file is read back to send it or to back it up |
| **Keep a quarter of a snapshot's size of covered log**, not a whole stretch | A follower that is further behind gets a snapshot |
| **The node asks the groups for their entries**, just before its batch | One timer. *Seen* is 1.4 to 2.2 ms shorter at the reference size |
| Share equal strings among a channel's entries | With the three above: 2,043 MB, but p99 of *seen* 220 ms. Replaced by the next |
| **Keep entries encoded**, in one array a channel | Marking takes about 0.16 CPU-s a cycle; it had been 1.4 CPU-s in a 10 s profile. Memory is the same |
| **Fewer groups** | Below |
| Less work in Pebble | Not tried: compaction was 3 to 6% of the CPU, in the background |
| Fewer bytes in open and decide | Not tried: it would change a stored format |
| A loop for each group, or groups on different nodes | Not built. Groups already apply in parallel, and the shared loop is 6% of the CPU with nine groups |

No stored format changed. 2,000 random logs that the first version wrote replay to byte-identical snapshots.

## Measured

60,000 channels, 10 groups, 20 gateways, one node. Three runs of 20 s each, old and new in turn.

| | Memory, MB | Cores | *Seen*, p50 ms | p99 | p99.9 |
|---|---|---|---|---|---|
| Before | 3,735, 3,332, 3,448 | 2.11, 1.69, 1.66 | 17.7, 15.8, 15.4 | 260, 124, 61 | 527, 209, 99 |
| After | 2,127, 1,982, 2,057 | 1.73, 1.57, 1.54 | 13.1, 11.3, 11.0 | 45, 33, 25 | 67, 79, 54 |

6,000 channels, 4 groups, 10 gateways, five nodes. Three runs of 12 s each. The second new run had slow syncs.

| | Memory, MB | Cores a node | *Seen*, p50 ms | p99 |
|---|---|---|---|---|
| Before | 344, 354, 359 | 0.42, 0.44, 0.47 | 10.5, 11.0, 11.2 | 18, 19, 25 |
| After | 255, 256, 252 | 0.38, 0.41, 0.36 | 9.1, 9.4, 9.0 | 14, 61, 15 |

15,000 channels, 100 gateways, five nodes, after. One run each.

| Groups | Memory, MB | Cores a node | *Seen*, p50 ms | p99 |
|---|---|---|---|---|
| 40 | 851 | 0.79 | 15.3 | 157 |
| 10 | 611 | 0.60 | 10.2 | 25 |
| 5 | 535 | 0.52 | 9.7 | 19 |

Ten was the choice for 60,000 channels: a group's commands are applied by one goroutine, and five groups were not tried at that rate. [It is now four](ledger-packets.md#the-money-group).

With three nodes at the full rate, the six cores ran out, and the generator itself was late by 129 ms at p99. The nodes' own figures, one run each:
before, with 40 groups, 1.39 cores, 3,493 MB and 22% of commits over 16 ms; after, with nine, 1.00 cores, 2,006 MB and 0.5%. The machine was busier for the first.

## Wrong guesses

- I expected sharing strings to be enough, since marking was only 13% of the CPU. But it comes all at once.
- The first tails, of 190 to 290 ms, were the generator's own collections. It now reports its lateness, and does not collect while it measures.
- A file wrapper that writes back as it goes also syncs when it is closed. The test that removes the snapshot's sync noticed.

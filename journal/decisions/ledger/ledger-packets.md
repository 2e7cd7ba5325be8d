# A ledger node with a hundred gateways

Replaced in part by [one-leader](one-leader.md).

[One leader and one rule for batches](one-leader.md) have since replaced the spacing and the slower elections below.

## The problem

[`tenfold` collapsed](../measurements/scale.md#the-second-run-collapsed) with the ledger nodes' CPU half in the kernel, and elections with no node failing.

`BenchmarkLedger` had no plain readers and no money traffic. It now has both: viewers who ask another gateway each time, gateways that sync, buy, lodge and
report, and workers that poll and redeem. With `-scatter`, each blocking reader moves after every segment, as late segments make them do.
All runs had twelve threads of a busy AMD EPYC, for the nodes and the generator together. Unless a row says so, it is one run of 10 to 15 s, and cores vary by a fifth between runs.
*Seen* is what both commits and the read add to a segment. Packets are counted both ways, on loopback.

| Cause | How it showed |
|---|---|
| A packet for each frame. A link carries one every few ms, so none ever shared | 96,000 packets a second for one node's share |
| Pushes were written by the goroutine that applies the log | Scattered readers made 44% of commits take over 16 ms. Lateness made more lateness |
| Each win sent its worker to the money leader, to commit a payment that the draw had made | From the code; a handshake and then pings for each |
| A stall of 250 ms, or an election, made every worker dial every node | The generator ran out of its 20,000 files, twice, with 8,000 and 4,000 workers |
| The money leader also led two playlist groups | 1.6 cores against 0.9 on the others |

## Packets

One node with its share of the load: 12,000 channels in two groups, 10,000 viewers, 100 gateways, no replication.

| | Packets/s | Cores | *Seen*, p50 ms | p99 |
|---|---|---|---|---|
| Before | 81,700 | 1.49 | 10.6 | 71 |
| Each side writes its links at most every 9 ms, on a timer of its own | 22,200 | 0.96 | 30.3 | 43 |
| **The node's batches are 9 ms apart, and it writes when one is applied.** Gateways as above | 28,400 | 0.82 | 27.6 | 42 |

The last also halves the entries and syncs. With one group a node, it writes each link once a batch. A barrier now rides on the next entry, if there is one,
and needs no round of heartbeats. The spacing is 0.1 ms for each gateway past the tenth. The node tells it in the payload of its beat, which an older gateway skips.

**The price is about 19 ms at the median with 100 gateways**, paid whatever the load. No other spacing was measured.

15,000 channels in one group, and 12,500 viewers:

| | Readers | Packets/s | Cores | *Seen*, p50 ms | p99 |
|---|---|---|---|---|---|
| Before | Stay | 96,200 | 1.49 | 11.7 | 129 |
| | Scatter | 161,900 | 1.88 | 68.3 | 186 |
| **After** | Stay | 23,200 | 0.91 | 30.8 | 45 |
| | Scatter | 23,300 | 0.72 | 31.9 | 44 |
| After, and a watch ends after 1 s, not 10 | Stay | 23,300 | 0.75 | 31.8 | 43 |
| | Scatter | 23,300 | 0.63 | 31.3 | 41 |

Shorter watches were not kept. The gain is within the noise, and a player that reloads every 2 s would cost a whole playlist each time.

## The money group

Any node now gives the receipt of a win that is paid, since a payment is final, and a worker asks the node that it polls. A worker gives that node 1.5 s
before it asks another, and waits 500 ms after an error. Gateways keep their quicker pace.

Five nodes and 100 gateways, with all of the gateways' money traffic:

| Channels, workers | Build | Groups | Packets/s | Cores: mean, busiest | *Seen*, p50 ms | p99 | Lodge, p99 ms | Failed calls |
|---|---|---|---|---|---|---|---|---|
| 15,000, 2,000 | Before | 10 | 156,000 | 1.21, 1.95 | 17 | 133 | 74 | 0 |
| | Timers on both sides | 10 | 109,000 | 1.27, 2.14 | 37 | 102 | 43 | 0 |
| | And receipts anywhere | 10 | 109,000 | 1.14, 1.71 | 32 | 69 | 22 | 0 |
| 30,000, 3,000 | Before | 10 | 189,000 | 1.46, 1.70 | 462 | 4,020 | 1,044 | 3,917 |
| | After | 10 | 134,000 | 1.13, 1.68 | 47 | 131 | 71 | 0 |
| | **After** | **4** | 114,000 | 1.01, 1.25 | 46 | 227 | 115 | 0 |

At 30,000 the twelve threads ran out. The generator was itself late by 1,138 ms at p99 before, and by 21 and 27 ms after, so those rows show what a shortage does, and not a tail.

With four groups on five nodes, the money group has a leader to itself. I chose that for the busiest node's sake, though its tail was worse here. So that it stays so,
the money group now goes back to its node, like the others. Spreading ten groups over four nodes would need a new rule, and nodes with different rules would pass a group back and forth during an upgrade.

## At the reference size

6,000 channels, 5,000 viewers, 800 workers, 10 gateways, five nodes. Three runs each, in turn.

| | Packets/s | Cores a node | *Seen*, p50 ms | p99 | Plain read, p50 ms |
|---|---|---|---|---|---|
| Before | 54,000, 53,900, 53,300 | 0.62, 0.59, 0.58 | 9.2, 9.2, 8.9 | 14.0, 13.7, 13.6 | 4.4, 4.4, 4.5 |
| After | 39,500, 40,300, 40,800 | 0.61, 0.47, 0.57 | 9.5, 8.5, 9.3 | 13.9, 12.9, 13.9 | 5.0, 4.6, 4.8 |

## Elections

A node that hears a peer again after 350 ms to 1.7 s of silence is *wary* for 30 s: its groups' time runs three times slower. That covers a follower that would stand and a leader that
would step down, which the library times by one fixed number. A restart or a longer pause does not count, so a plain failure is handled as fast as before.

In the simulator, after one stall of 800 ms, twenty more cause no election. The first still does. **A leader that dies while the others are wary is replaced after 1.2 to 1.65 s**, not 0.4 to 0.55.
The factor is the largest that fits in a gateway's 2 s wait for a book. No benchmark run had an election, before or after, so the simulator is the only evidence that this helps.
Heartbeats on a link of their own were not built: they would not help a node whose process or whole network stalls.

## Wrong guesses

- I expected too many watches to be the cause. It was what each push cost, and where it was written.
- I expected fewer packets to save CPU at any load. At a quarter of the load the first version saved none, and added 20 ms. It started a goroutine for each write.
- Two deliberately broken builds needed attention. The one that pays a book again was hidden by the new receipts, and now breaks those too. The one that loses a lodged winner was caught
  by another check than before, whose message now names that cause.

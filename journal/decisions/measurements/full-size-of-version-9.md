# Version 9 at full size

## The questions

One machine cannot move the 200 Gbit/s that `kestrel-peak` needs, and its nodes all starve together. On 155 machines `1dcd928f` left 9,738 of 360,000 segments incomplete, with a median wait of 700 ms against a limit of 55.

1. What waits can these machines give at all? A bare relay of the same bytes, with no TLS, signature or ledger, answers that.
2. At a tenth of the size, on 20 machines: which stages do the streamed copy, the budget for extra work, the new admission and the cheaper handling of cheats shorten?
3. Once the tenth is whole: is the full size, and how far is it from the relay?
4. The ledger's cut-off came after that run. Does it refuse channels when a leader thaws, and do the rules for first delays stop the needless moves?

## The machines and the limit

Virtual machines of 4 cores on shared AMD EPYC hosts, new for each column. Five have a ledger node. Each of the others has a gateway of 40 channels, and plays its share of workers, senders and viewers. Traffic crosses a tunnel that runs on those cores, and speeds differ between machines by up to two times.

**The limit is about 40 ms:** a worker's last chunk takes 27, and six round trips 2 each. It was 55 while a whole copy followed the last byte.
[The bare relay](full-size-of-version-9.patch) sends each source to a gateway and a worker in 15 chunks, waits 27 ms for each, streams the outputs back and to a peer, asks a ledger host and its follower, and sends the outputs on to a viewer. It times the answer to the sender, which is one hop short of a reader. It ran for 40 s, on the same machines as the product. It has no faults, and cannot avoid a slow machine.

## Where the time goes

Each column is one run of 120 s. Late means over 450 ms. Every audit was clean, but for the release's.

| Stage, ms: typical; slowest 1% | Limit | A tenth, before (`1ae5ea90`) | A tenth (`80523776`) | All, `1dcd928f` | All (`cba58e02`) | All (`71634204`) |
|---|---|---|---|---|---|---|
| A task begins late | 0 | 0; 0 | 0; 0 | 0; 1,850 | 0; 0 | 0; 0 |
| The last byte reaches the worker | 1 | 10; 73 | 8; 92 | 63; 1,310 | 13; 208 | 15; 211 |
| The worker computes | 27 | 19; 443 | 18; 383 | 46; 1,140 | 19; 162 | 20; 349 |
| Check, copy and commit | 10 | 44; 224 | 24; 203 | 286; 1,950 | 37; 401 | 48; 436 |
| Of that, the means of the copy and the commit | | 31, 15 | 11, 14 | 218, 74 | 18, 27 | 25, 26 |
| The reader sees it | 2 | 6; 87 | 3; 65 | 109; 2,580 | 10; 155 | 13; 202 |
| **The wait** | **40** | **90; 628** | **61; 589** | **700; incomplete** | **92; 769** | **118; 876** |
| p99.9: calm; through the failures | | 627; 1,960 | 818; 1,750 | ∞; ∞ | 1,050; 1,600 | 1,820; 1,550 |
| Incomplete | 0 | 0 of 36,000 | 0 | 9,738 of 360,000 | **0** | **0** |
| Late | | 764 | 591 | | 10,991 | 15,568 |
| Stolen, % | | 11 | 7 | About 10 | 5 | 11 |
| The relay's p50; p99; p99.9 | | 52; 303; 557 | | | Not run: I gave it a start time that had passed | 76; 11,774; 25,135 |
| Evidence, MB | | 66 | 24 | 742 | 163 | 158 |
| A gateway's CPU for a segment, ms | | 29 | 28 | 39 | 32 | 30 |

The release's column is from an earlier day and other machines, so no pair here is in turn. The hosts stole 15% of the median machine during the full relay, and 7% during the run after it.

| Gateways' machines: median; 90%; worst | All (`cba58e02`) | All (`71634204`) |
|---|---|---|
| Their gateways' p50, ms | 94; 107; 123 | 117; 133; 180 |
| Their gateways' p99, ms | 745; 917; 1,650 | 832; 1,080; 2,140 |
| Computing, % of the cores' time | 22; 24; 27 | 20; 22; 26 |
| In the kernel, mostly sending | 41; 44; 45 | 40; 45; 46 |
| Stolen | 3; 12; 34 | 8; 23; 51 |
| Idle on a disk | 0; 0; 2 | 0; 0; 2 |
| Idle | 32; 38; 53 | 31; 36; 53 |
| Some thread waits for a core, % of the time | 49; 53; 57 | 51; 56; 60 |
| Sent, Mbit/s | 1,520; 1,800; 1,940 | 1,510; 1,930; 2,110 |

## Why the last were last

| Run | Who | How many | Why |
|---|---|---|---|
| Both tenths | All, in the 15 s after the largest operator froze | 642 of 764 late, and 337 of 591 | More work. It has 30% of the workers there, and [the rest are then 92% full](../scheduling/operator-freezes.md) |
| `cba58e02` | All, in the 10 s around the thaw of the money group's leader | 7,320 of 10,991 | Waiting for others. The playlist groups gathered on one ledger node, and went together to two others. The pause itself was calm |
| `cba58e02` | All, in the 15 s after the cheats turned | 1,322 | Disputes. The release left 4,781 incomplete there |
| `71634204` | All, in the 10 s after the cheats turned | 3,843 of 15,568 | Disputes. Over the whole run, referees made 21% of the results near p99 |
| `71634204` | The rest, with no window under 155 | | Slower machines. A segment needs five or six of them, and a tenth lost 23% of their cores or more |

**Wrong guesses.** I took a count of 127,600 for standby books that had been bought during the pause, and blamed their handover for the leaders' moves. That metric sums prizes: there were four calls. I also expected the ledger's cut-off to fire at the thaw. It refused nobody.

## What stands in the way

The median is 2.3 to 3 times the limit, and 1.5 times the relay's on the same machines. The aims of 450 ms at p99.9 in calm, and 1,000 through failures, are missed.

| Obstacle | The measurement that shows it | What would help |
|---|---|---|
| **These machines cannot give 450 ms** | The bare relay's own p99.9 is 557 ms on 20 of them, and 25 s on 155. The kernel takes 40% of the cores' time for the tunnel | Real interfaces, and cores that are not shared |
| **Ledger groups move when they need not** | Each gateway saw 26 changes of a playlist leader in one run, and 6 in the other. Each stalls listings for up to 2 s | Keep busy groups apart, unless a node has failed |
| **The cheats' turn still doubles the p99** | 1,450 ms in its worst 5 s, against 700 to 1,000 before it | Referees on machines that carry no gateway |
| **Channels still move for hiccups** | 7,779 moves in the last run. The half of the machines with the least stolen made 2,192 | Nothing is known to be lost by it, but no gain shows either |
| **Readers are slower at full size** | The reader's stage is 10 to 13 ms at full size, and 3 at a tenth | Not traced |

Cells were not run on many machines: one cell of 150 gateways is now whole.

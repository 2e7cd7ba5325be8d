# A ledger for a hundred gateways

## The problem

6,000 channels at real sizes need about 150 small gateways, and 0855db6f lost 71% of their segments. The rule to reach was that the ledger's work for a segment, or for a cheat, does not grow with the gateways.
`many-gateways` shows the collapse on one machine: 1,500 small channels, 100 gateways, 16 cheats, and five ledger nodes on one core.

Four entries have the designs: [one conviction](../checks/one-conviction.md), [evidence and disputes](../checks/evidence-intake.md), [retries and handshakes](retry-budget.md), and [homes for playlists](playlist-homes.md).
This one has the smaller costs, and the runs.

**All runs were on a machine of 32 cores whose load was 30 to 180 from other work.** Counts hold. Waits mean little, and cores vary by a fifth. Each figure is one run.

## What else multiplied

| Cost | With 100 gateways | Change | Gain by itself |
|---|---|---|---|
| HTTP/2 for `Sync`, `Lodge`, `BuyBooks` and `Report` | 327 of 873 ms a second, in a ledger that was collapsing | A gateway's calls go to the same handler in one frame each way | About 285 µs a call before, and 105 after, without the method |
| Heartbeats of followers, and their echoes | 8,000 messages a second | A follower sends 200 a second in all, and at least two to each gateway | 1,600 a second, by calculation. With 30 gateways, writes and reads of those links fell from 129 to 88 ms a second |
| A `Lodge` every 100 ms | 570 a second | Every 500 ms from 100 gateways on, or at once if a listing waits | 200 a second. Calls from each gateway fell from 11.3 to 7.3 a second |
| The peer's certificate was parsed for each request, and each playlist command | 2% of the profile | Once for a connection | That 2% |

HTTP/1.1 would have been cheaper than HTTP/2 with no code, but a cancelled call closes its connection, so overload would turn into handshakes.
A stream in Connect still crosses the same goroutines. Neither was built.

A follower that beats seldom cannot tell how long a gateway has been silent, so its vigil starts when it wins an election. Below 20 gateways nothing changes.
With slower lodging, a gateway that crashes can lose 500 ms of charges where it lost 100, and a segment that is uploaded whole usually waits for one more commit.

### Left as they are

| Cost | With 100 gateways | Why |
|---|---|---|
| A worker's poll ranks all gateways, so it costs workers times gateways | 17 ms a second, against 4 with ten | It needs a cache at about ten times the workers |
| Books: one for each account at each gateway | Money's machine takes 23 ms a second, against 9 | Bounded by the channels |
| `Sync`, four times a second; a leader's heartbeats; pulses | A fixed cost for each gateway, and most of what is left of the difference | They are how bans bind and how a dead gateway is told from a slow one |
| The agreed date is a median over all gateways, for each proposal | Under 7 ms a second | It would matter near a thousand gateways |

## The runs

A fifth of the scenario, on four cores: 300 channels, 30 gateways, and the ledger on one core for 30 s. Each row adds to the one before.

| Build | Incomplete of 4,500 | `Convict` calls | Lists of disputes | The ledger's cores |
|---|---|---|---|---|
| 0855db6f | 690 | 16,936 | 27,793 | 0.80 |
| One conviction, offers of evidence, and disputes in `Sync` | 0 | 31 | 5,205 | 0.60 |
| The retry budget, and calls in frames | 0 | 34 | 5,199 | 0.61 |
| Fewer heartbeats | 0 | 27 | 5,215 | 0.58 |
| Homes, among other changes | 0 | 34 | 5,226 | 0.52 |
| The same load with 4 gateways: 0855db6f, and the last build | 0 and 0 | 137 and 28 | 8,340 and 5,026 | 0.46 and 0.45 |

Frames saved nothing in that total, which surprised me. A node rests between batches by their packets, so CPU that is freed goes into smaller batches, until the core is full.
At full size the core is full, and the difference shows:

| 100 gateways, the ledger on one core | Incomplete | `Convict` calls a cheat |
|---|---|---|
| 0855db6f, even with four cores | 4,355 of 22,500 | 3,660 |
| Convictions, evidence and disputes only | 15,250 of 22,500 | 12.8 |
| And the budget, frames and heartbeats | 0 of 22,500 | 3.8 |
| And homes, while other programs took up to a third of that core | 879 of 22,500 | 9.1 |
| And slower lodging, likewise | 2,864 of 45,000 | 2.2 |
| And turns for handshakes | **0 of 45,000** | **3.0** |

The ledger needs 0.75 to 0.9 of its one core, so a neighbour on that core still costs segments. The scenario's limit on the wait was missed in every run with 100 gateways.

| The ledger on three cores | 10 gateways | 100 | Ratio; target 1.4 |
|---|---|---|---|
| With homes | 1.00 | 1.08, and 1.35 before the machine filled up | 1.08 or 1.35 |
| The last build | 0.94 | 1.19 | 1.27, and 1.39 by the profiles |

## Squeezed, and freed

Busy loops take the ledger's cores for 15 s, just as the cheats turn.

| Load | Cores, and loops | During the squeeze | Last incomplete segment after it |
|---|---|---|---|
| 30 gateways, 300 channels | 1, and 6 | It slows, to waits of 2.6 s. 2 of 7,500 incomplete, and no gap | None |
| 40 gateways, 300 channels | 1, and 100 | It fails | 7 s |
| Full size, before homes | 1, and 30 | It fails | 9 s. It failed again when other programs took its core |
| Full size, before turns for handshakes | 1, and 30 | It fails | 25 s or more |
| Full size, the last build | 1, and 30 | It fails | **23 s**, and the last gap at 15 s. The target is 10 |
| Full size, the last build | 2, and 100 | It fails | 9 s, and two gaps at 18 s as the whole machine stalled |

A leader is back at once. What takes the time is the backlog: publishers send every segment that they missed, and each costs its commands before it becomes a gap.
With a tenth to a fifth of its core to spare, the ledger answers 3 s late while it works through them, so new segments miss their deadlines too. Three things would help, and none is built:

- One command for all of a channel's segments that are past their deadline.
- A slow ledger makes gateways send an `Open` for each segment that is undecided after 300 ms, which adds to its load.
- Two seconds after the squeeze, the new leader handed every group back to the first node, and gateways sent all open commands again.

The third has since [been mended](spread-by-cpu.md#two-corrections), and it did not help. On `b007f68f`, with 24 quiet cores, the ledger used 85% of its core before the squeeze, and **was still making gaps 30 s after it**. That run's audit was clean.
Unsqueezed, the same build left none of 45,000 segments incomplete, with 4.2 calls for each cheat, and a p99.9 of 4.2 s.
[A later attempt](recovery-from-overload.md) counted the work of that recovery, and found other causes.

### What the audit found in them

It excuses nothing for a shortage of CPU. None of these is mended:

- **P9**, in four of the six squeezes in which the ledger failed: fetches timed out while it answered nobody. A gateway then serves only what it has already seen listed. The manual states that limit, but the audit cannot tell that a starved ledger is out. It has since been [traced](../../bugs/viewers/unseen-segment-needs-the-ledger.md).
- **P8**, 4 and 9 tickets in two runs, and **P10**, 1 to 4 cases in four. All were at full size, with segments several seconds late and the lab's own workers short of CPU. They were not traced.
  0855db6f broke P10 five times in its run too.

## Refusals in the warm-up

On real machines, admission refused 15,000 requests while channels arrived, with links that ended half to two thirds full. Three gateways of 0855db6f with links of 500 Mbit/s show the same in small:

| Channels of 6 Mbit/s on a link | Refused at one gateway | For |
|---|---|---|
| 10, which fill 46% | 0 | |
| 14, which fill 60% | 1 | The link |
| 14, with 0.1% loss and CUBIC | 4 | The link. Gateways were at their capacity for 10 to 13 s |

No segment was lost. A gateway trusts its link only up to 90% of the speed of its fastest copy, which was 70% of the link here. Past that, it [grows by steps](../overload/admission-pace.md) that take 5 s to show.
A refused sender asks again, and each request counts. So the figure is probably a few channels at each of 150 gateways, waiting out that pace. The real run's counters by resource would confirm it.

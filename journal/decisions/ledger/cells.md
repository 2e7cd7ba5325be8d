# A cell that outlasts the money group

## The problem

With only the money group muted, 10 s made gaps of 177 of the 500 segments due, and 60 s of 2,683 of 3,000. Every player stalled.
The playlist groups were healthy all that time. A gateway stopped because its 5 s lease on the registry lapsed, because it could
neither buy nor register tickets, and because its health table said so.

Of the promises, only the ban needs fresh news. Everything else can be had in advance, or is a change that can wait.
A prototype that simply removed the waits carried 300 s, but kept no log of bans and let a revoked key or a deleted channel go on.

## The design

A *cell* is the playlist groups and a little state of its own. This entry has that state. The money that a cell sells has [an entry of its own](../payments/standby-money.md), and so has [a cell on nodes of its own](several-cells.md).

**The cell holds no copy of the registry.** Each gateway keeps its own, from the money group. When that has been silent for 550 ms,
the gateway asks the cell whether its copy is still good enough. The cell compares the copy's version with its *floor*, and answers with
a lease of 5 s and with the bans and orders that the copy lacks. So a cell has no stream key, passphrase or signing secret.

| Message | From, to | Does |
|---|---|---|
| `ReadCell` | Gateway, cell | Four times a second while the money group is silent, with the gateway's unfiled verdicts. Otherwise every 2 s, for bans alone |
| `FileVerdict` | Referee or gateway, cell | Goes out with every `Convict` |
| `StopChannel` | Staff, cell | An end or a suspension, once the money group has been silent for a second to both. A suspension returns once every lease holder has said that it has it |
| `RaiseFloor` | Money group, cell | After each change that takes something away. It also brings revoked keys and recent convictions. Before a resumption, it waits for the cell's orders |
| `ReportCell` | Cell, money group | The verdicts and orders that it may lack, until it has archived them |

All are calls over the network, even within one process, and all are safe to repeat.

**Invariants**

1. A task leaves only under a lease from either group that is under 5 s old. A verdict goes to both, and each passes it to the other.
2. A change that takes something away is confirmed only once each gateway has it, or has a lease from neither group.
3. No lease of the cell's runs past 330 s from the gateway's last read of the money group, or across a restore.
4. A ban or an order stays in the cell until the floor has passed the version at which the money group took it. No clock decides that.
5. A channel's count of ends only rises. Merging an order ends no later broadcast, unless the money group has ended the channel too.

## The choices

| Choice | Other option | Why |
|---|---|---|
| The cell shares the first playlist group's log | A Raft group of its own | The number of groups is part of every node's folder, so a released network could not gain one on air |
| A lease from either group | From the cell alone | The loss of that one group would stop every channel, where today it stops its share. Calm also costs no more reads |
| A floor | A copy of the registry in the cell | A copy needs the secrets, and a second log entry for every change. The floor's cost is that no gateway can start in an outage |
| The floor rises once every gateway has the change, or after 500 ms | At the commit, or after the money group's own wait | A floor that ran ahead of healthy gateways would stop them all if the money group died in that quarter of a second. One that waited 5 s for a paused gateway left the takedown unconfirmed if the ledger failed meanwhile |
| A committed flag says whether leases are out | Each new leader waits 5 s | Every takedown would wait 5 s after each election, though in calm the cell gives no lease |
| An order's count of ends leaps by 1,024 | One more than the last | The money group may be alive. Its own next count would equal the cell's, and lift a suspension |
| The archive takes the cell's entries | Its snapshot, each second | The cell may hold millions of registered tickets |

The first draft lost on five points to a second reader, before any code ran: a verdict that reached only one group; dropping bans by a date;
asking the cell only when a known gateway was behind, though a new leader knows none; an order's count from a stale copy; and the snapshot above.

## What it gains

Filler video on three cores, one run each, with 0.1 to 0.2% of the cores' time stolen. Every audit was clean.

| Fault | Before | Now |
|---|---|---|
| The money group for 10 s, 100 channels (`outage-money`) | 177 gaps, and every player stalled | None incomplete of 3,000, no stall, p99.9 79 ms |
| The same for 370 s, 40 channels | | None incomplete for 330 s. Then all are gaps until it is back, and none after that |
| The cell's own group for 20 s, 100 channels | | 235 gaps. It has 32 of the channels, and each loses 7 or 8 segments |
| Another playlist group for 20 s | | 118 gaps. It has 17 |

So sharing the first group's log does not widen that group's failure. It does make a takedown of any channel need that group.
The lease gains nothing without standby money, nor that without the lease, so they have no separate figures.

| | Before | After |
|---|---|---|
| `gateway/registry`, lines without tests | 886 | 1,184 |
| Its leases | One, of 5 s | One from each group, of 5 s. The cell's ends 330 s after the money group's last answer |
| `ledger/cell` | | 951 lines; 10 fields of state, 7 commands |

The health table did not change. The cell's answer simply counts as the money group's. A gateway that alone has lost the money group
therefore rides it out on standby money, where it used to send its channels away. Telling the two cases apart needs a wait of several
seconds, or every gateway refuses jobs for a moment as the money group returns.

## What was wrong

| Found by | What happened | Fix |
|---|---|---|
| The simulation | A gateway that started as the money group returned hired a cheat whom the cell had banned minutes before | A copy that has lapsed reads the cell before it counts as fresh |
| The simulation | The floor rose and dropped a ban, and a gateway below it took the empty list while its last lease still ran | An answer without a lease only adds bans |
| The simulation | `resume` was retried through the outage, committed first, and was then undone by the suspension that it was meant to lift | A resumption waits for the cell's orders |
| The simulation | A gateway that had missed `ledger resume` bought a book for a draw whose seed was public | No standby money on a paused copy |
| `money-outage` | A suspension's call took 7.7 s: a second for each of two probes, and a whole lease | The leader keeps probing while leases are out, and gateways acknowledge orders |
| Reading | Recorders got no feed, since a node gave it only while every group served | The cell vouches for the node's replica of the money group |
| Reading | A node that restarted in the outage could neither lead playlists nor take a backup. With two such, no suspension could be confirmed | The same |
| A test with a webhook | No event was delivered, since each batch first confirmed with the money group that there had been no restore | The cell's lease says that too |

The first guess was that the work would be in the gateway's waits. Those took 300 lines. More of it was in what silently assumed that
the money group serves whenever a playlist group does.

## Left as it is

- No gateway, worker or ingest process can start in an outage. A gateway's run key is certified by the money group.
- Only the money group calls a gateway absent, so the survivor of two cannot list.
- The floor is one number. If the money group reaches the cell and gateways do not, any key's rotation stops them all. Naming the closed channels would spare the rest.
- An account cannot be suspended in the cell, only its channels, one by one.

# A cell that outlasts the money group

## The problem

With only the money group muted, 10 s made gaps of 177 of the 500 segments due, and 60 s of 2,683 of 3,000. Every player stalled.
The playlist groups were healthy all that time. A gateway stopped because its 5 s lease on the registry lapsed, because it could
neither buy nor register tickets, and because its health table said so.

Of the promises, only the ban needs fresh news. Everything else can be had in advance, or is a change that can wait.
A prototype that simply removed the waits carried 300 s, but kept no log of bans and let a revoked key or a deleted channel go on.

## The design

A *cell* is the playlist groups and a little state of its own. This entry has that state. The money that a cell sells has an entry of its own.

**The cell holds no copy of the registry.** Each gateway keeps its own, from the money group. When that has been silent for 550 ms,
the gateway asks the cell whether its copy is still good enough. The cell compares the copy's version with its *floor*, and answers with
a lease of 5 s and with the bans and orders that the copy lacks. So a cell has no stream key, passphrase or signing secret.

| Message | From, to | Does |
|---|---|---|
| `ReadCell` | Gateway, cell | Four times a second while the money group is silent, with the gateway's unfiled verdicts. Otherwise every 2 s, for bans alone |
| `FileVerdict` | Referee or gateway, cell | Goes out with every `Convict` |
| `StopChannel` | Staff, cell | An end or a suspension, once the money group has been silent for a second to both |
| `RaiseFloor` | Money group, cell | After each change that takes something away. It also brings revoked keys and recent convictions |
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
| The floor rises after the money group's own wait | At the commit | A floor that ran ahead of healthy gateways would stop them all if the money group died in that quarter of a second |
| A committed flag says whether leases are out | Each new leader waits 5 s | Every takedown would wait 5 s after each election, though in calm the cell gives no lease |
| An order's count of ends leaps by 1,024 | One more than the last | The money group may be alive. Its own next count would equal the cell's, and lift a suspension |
| The archive takes the cell's entries | Its snapshot, each second | The cell may hold millions of registered tickets |

The first draft lost on five points to a second reader, before any code ran: a verdict that reached only one group; dropping bans by a date;
asking the cell only when a known gateway was behind, though a new leader knows none; an order's count from a stale copy; and the snapshot above.

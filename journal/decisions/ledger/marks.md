# Reads wait for marks, and not for timers

This replaces the waits of [three](../../bugs/ledger/read-overtakes-another-gateways-note.md) [earlier](../../bugs/ledger/read-overtakes-notes-at-a-busy-ledger.md) [fixes](../../bugs/ledger/new-gateway-reads-ahead-of-notes.md).

## The problem

A playlist group makes the gap of any position that it has heard of. After an outage, or while it is slow, gateways still hold positions that it has not. A read must not overtake those.
Each gateway guessed when the others had reported, from its own answers: 1 s after a silence of 4 s, and for longer while its answers were slow. Outside tests broke that guess both ways.

- A gateway 400 ms away needed more than the 1 s, and so did one whose leader was heard but slow. Reads then lacked gaps that were due.
- After a pause of 4 s, a busy ledger listed most segments again, and every read was held for 20 s because answers took over 1 s.

## The design

A gateway's *mark* is the time before which none of its untold positions is due. With nothing untold, that is 5 s from now. It rides on the echo of each heartbeat.
The leader's heartbeat has the least of all marks, in each gateway's own clock, and a read waits until that has passed its start. That is 13 bytes more each way, no new message, and nothing in the log.

A mark counts only what the group has *answered*, so it stays true under any leader. Gateways keep the furthest that they have heard, and an outage of under 5 s holds no read.

| Whom a leader stops waiting for | Why |
|---|---|
| A gateway that has been silent for 3 s | No lease outlasts that. The time counts only while the node hears some other gateway and knows of a leader, or a node that was itself cut off would forget them all |
| One that has been behind for 3 s, while half or more are not | It is starved or stuck, and would blind every channel's viewers. If most are behind, the ledger is the cause, and all are waited for |

A mark is 5 s ahead and patience is 3 s, so one sick gateway is given up before any read has waited for it.

A node that has just started does not know who is still to come, which is why this design was dropped the first time. Now each heartbeat says how many gateways its leader counts, and gateways repeat that number to the next.
Once as many have come, the node is complete. If one has died meanwhile, or all have restarted, it waits 3 s.

Beside version 8, each side gives a peer that sends no mark the old second after a silence. The wait for a slow leader is lost with such a peer.

## Options

| Option | Judgement |
|---|---|
| Drop a mark as soon as its gateway's leases may be taken, after 300 ms | When all gateways are cut from the ledger, the first one back would overtake the rest |
| The leader holds its answers | Any answer proves a read, so leases would wait too |
| Count reports that are ahead of the mark on the link, and not only answered ones | It saves a round trip after an outage, but ties the leader to a queue in order of arrival |
| Ask the money group which gateways exist | A cell must work without it, and its list is seconds behind a death |
| A mark for each channel | It is as large as the reports |
| One command, "this sender has reached position N", in place of gap reports | Not built. Each position needs its own deadline, an upload's needs its file, and both kinds would be kept until `finalize`. Applying commands is an eighth of a starved ledger's CPU, and [the reports' cost had another cause](recovery-costs-no-more.md) |

## What we got wrong

A mark cannot be taken back, so a position that comes too late for it must be given some later time. That took three rules.

| A late position holds reads from | Result |
|---|---|
| The last mark that was sent | Overdue positions that overlap keep the mark where it is for ever. `TestPositionsThatKeepComingOverdueHoldNoRead` |
| 5 s from the last heartbeat | This one was merged. A watched segment is dated again five times a second, so each look moved it on, and a leader that was heard but slow was never waited for. No test or real run showed that: we found it by reading. `TestAPositionThatIsOwedAgainKeepsItsTime` |
| The first, unless it is over a second too late | Kept |

A bound on a gateway's clock allowed for drift in the wrong direction when it was asked about the past, which let a read go 1 ms early.

## Evidence

`TestNoReadLacksAGapThatIsDueWhateverTheOutage` restarts three real nodes, cuts their gateways off and takes their majority, while every segment is lost. Each gateway then needs up to 2 s to return. It passed 40 seeds.

On real processes, with two blackouts and a gateway 400 ms away, the release had 8 and 44 late positions in two runs, and this had none in five.
At a slow ledger neither had any, so those runs prove nothing.

The model of a busy ledger cannot tell the designs apart. In 8 seeds each at 85, 110 and 150% busy, neither had an early read, and they answered 27,696 and 28,302.

## What is left

- A node has one mark for all the groups that it leads. One that cannot commit would hold the others' reads until it steps down.
- A segment that a gateway has yet to read from its socket, or that a sender has yet to call overdue, holds nothing.
- After an outage in which a gateway died, reads wait 3 s, where they waited 1 s.

# A leader that is short of CPU spreads its groups

This adds to [one leader for all groups](one-leader.md).

## The problem

With 6,000 channels and 150 gateways, one node of four cores kept all five groups while it was full, and the other four were nearly idle. Placement looked only at bytes of log, and those were under the limit.
A leader's work also depends on its gateways, their viewers and its machine.

## The design

A node that has used 70% of its CPU for 4 s lowers its own spread rate to three quarters of its busiest group's. Hellos carry that rate already, and the lowest counts. So groups move, and return at half of it, by the existing rule.
It does so only for a group whose own node uses under two thirds as much. The rate is forgotten once all nodes together have used under 70% of one for a minute.

Use is the larger of the process's share and that of the cores which it may run on. So nodes that share their cores all look alike, and stay together. That was the objection to following CPU before: spreading costs every node more syncs.

## Options

| Option | Judgement |
|---|---|
| Move one group at a time to the idlest node | Not built. It needs a second rule for going back, and an estimate of each group's cost |
| Count packets or subscriptions beside bytes | Not built. It is another guess, and knows nothing of the machine |
| Always spread | At 6,000 channels a segment then took 1,119 µs of CPU against about 700, and it puts leaders in far sites |

## Tested

In the simulator, where use is given. And once with three real nodes on a core each, and a busy loop beside the leader: its two playlist groups moved within 6 and 12 s.
They had not gone back 80 s after the loop ended, on a machine that other work kept busy. No run at full load has shown the gain yet. A full uplink is not counted, and still [moves all groups](../../bugs/ledger/leader-on-a-full-link.md).

One fault is open. Two seconds after a starved ledger was freed, its leader handed all groups back to the first member while both were full, and every gateway sent its open commands again. To hold that back while a node is full has not been tried.

## Two corrections

On 155 machines, the first node was paused for 10 s. Within 0.7 s, three groups whose own leaders were well had moved to the second node, which then led all five. The median wait rose from 103 to 160 ms in the window in which they all moved back.
Only the first node had ever been full, and a failed node's spread rate no longer counted. It now does. A node that restarts still has to learn its rate again, which takes 4 s.

A leader that is full also hands no group to another node that is full, unless it must go. Each handover has every gateway send its open commands again.

## Idle groups that moved every 6 s

With 150 gateways and no channel, the playlist groups went from the first node to their own and back every 6 s.
The first guess was only that the node had learned too low a rate while the gateways connected. That moves a group once, and not back.

A new leader's first entry has a reading of every gateway's clock, which is several times what an idle group writes in 2 s. So the first measurement of every leader was over the learned rate, and the second was under half of it.
That gives 2 s at the first node and 4 s at the group's own, which is the period that was seen. The cause was worked out from that period, and not seen again on those machines.

A leader now counts nothing that it writes in its first 500 ms. In the simulator, an idle group whose leaders each begin with one large entry moved 6 times in 20 s before, and not at all after.
It costs a busy group 500 ms more before it reaches its own node. To skip the whole first measurement would have cost 2 s.

## A leader on a slowed machine: not changed

A node that lost 2.3 of its 4 cores kept its own group, whose mean commit rose from 14 to 45 ms. No segment was lost to that.
The simple rule, that a full leader hands its group to an idler node, is not safe: leading is what makes a node full, so the group would go round all the nodes, and each move makes every gateway send its commands again.
It needs a measure of a machine's speed that does not depend on leading, or a growing ban like that for a full link. Neither is built.

## A busy group whose own node is passed over

On 155 machines, one group changed its leader 19 times in 90 s, mostly twice in a row every 2.5 s. Its own node had probably been passed over. So the first node, which found the group busy, handed it to the next in order.
That one had measured nothing yet, took the group for quiet, and handed it straight back. Only the group's own node gave a new group the benefit of the doubt.

Whichever node stands in for it now does too. `TestScriptABusyGroupWhoseOwnNodeIsDownStaysWithTheNext` saw 8 moves in 16 s before, and one after.

That was half of it. On 205 machines a group still bounced five times, probably because the two nodes differed on whether a third was ready. Any node that is handed a group now keeps it until it has measured its load, which takes 2.5 s.
`TestScriptABusyGroupSettlesThoughOnlyTheFirstNodeFindsItsOwnTooSlow` saw 12 moves before, and two at most after.

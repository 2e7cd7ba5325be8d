# A leader with a slow disk, and a leader left alone

## A slow disk

In an earlier trial on real machines, not repeated, a leader whose disk took 1 s a sync led for all 40 s, and a tenth of the segments were lost. On a follower the same disk cost nothing.
A leader sends while it syncs, but Raft's library applies an entry only once the leader's own copy is durable. The one guard was a single write of 2 s.

| Option | Verdict |
|---|---|
| Lower the 2 s | Where every disk is slow, no node would stand |
| Apply what a majority of followers have synced | The cure at the root, but the library does not offer it with asynchronous writes |
| Compare a moving average of the write's age | Worked through on paper: an idle slow node's average fades, so it gets the groups back again and again |
| Compare the last write with the peers' longest of late, through a counter that fills and drains | Chosen |

The comparison is lopsided on purpose. With equal disks whose writes vary widely, one of four peers often has a last write four times shorter than the leader's. Against their longest it is rare,
and in the simulator 30 s of five disks at up to 1 s moved nothing.

The first version failed its own test. With two slow disks, the leader handed its groups to the second, which was just as slow and had not yet found that out.
Its vote took longer than a transfer may, and a failed transfer is not tried again for 10 s. Now a leader also passes over a peer whose figure is poor.

A peer counts only if gateways reach it. Otherwise the slow node would give up the lead to one that serves nobody, and being unfit, would never be given it back.

## Reads after shrinking to one node

Confirmations were matched to reads by their order. When a removal leaves the leader alone, Raft answers new reads at once, and never the one that waited for the removed member.
Every later read then got the confirmation of the next: 18 of 20 simulated runs hung. Rounds now carry a number, one confirms all before it, and a lone leader asks again for what was waiting.

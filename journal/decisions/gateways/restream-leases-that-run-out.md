# A restream's holder hangs up when it is cut off, and waits when the ledger is

**The problem.** A holder whose [lease](restreams.md#which-gateway) had run out sent no more segments, but kept its connection for 20 s, and then unpublished and reported `idle`. Most services refuse a second encoder, so its successor was kept out for 26 s.

Now no frame, goodbye or event leaves without the lease. What is left to decide is when to hang up.

| Hang up | Cut off | An outage of the ledger, or an election of over 2.25 s |
|---|---|---|
| After 20 s | 26 s without video | The connection lasts |
| As the lease runs out | About 3 s | Every restream of the group reconnects, and repeats a segment |
| **Then, unless no other gateway reaches the group either** | 4 s | The connection lasts, for up to 15 s |

The second was compared on paper. The third is one more row in the gateway's table of health. A wrong guess there costs time only, since the holder sends nothing either way. The 15 s are how long a leader remembers a successor.

**Hanging up early did not work.** The first version was refused twice, since health took about 3.5 s to call the gateway cut off. I then had it hang up half a second before its lease ended, and it was still refused twice: a first round with no answers counts as an outage everywhere, and has to be worked off. So a successor now takes a refusal in its first 3 s for the hand-over, and tries twice a second with no event and no skipped segment. That also covers a service that is slow to notice a dead holder.

## A holder that comes back

It asks as a newcomer does, and is told where the last holder stopped. If nobody knows and it was away for over 10 s, it begins at the playlist's end. It asks until it has an answer, so that a broadcast which ended in a long outage still gets its `restream.idle`. If a successor came, finished and was forgotten, that event comes twice.

The leader also had two faults:

- It gave a lease that a successor had released back to the earlier holder, with that one's old position. A limit of 12 s on a segment's age had hidden that, and the limit is gone.
- A leader that woke from a pause found every lease run out by its own clock, before its new epoch could protect them. An outside test saw 3 of 8 restreams move for that. A lease now also has to run out by the group's clock, which stands still in a pause.

## On real processes

Four restreams went to services that refuse a second encoder, in one run. All ledger nodes were frozen for 4 s, each was killed in turn, and all were frozen for 10 s. Each restream kept its connection, had exactly the pictures that viewers got, and made no event. One holder was then cut off: its successor was refused once, began at the keyframe before the last segment, and made no event either.

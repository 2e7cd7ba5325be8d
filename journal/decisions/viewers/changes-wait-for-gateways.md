# A change that takes something away waits for the gateways

Replaced in part by [takedowns by majority](takedowns-by-majority.md).

## The problem

Testers showed four bugs with one cause. Just after the call had returned, a private channel was served with no token, a deleted one was served, and a channel that checks every job listed an unchecked one. The rate cap lagged too.
A gateway reads the money group every 250 ms, and believed that copy. Only [a token](private-playback.md) was judged against the playlist.

## Options

| Option | For | Against |
|---|---|---|
| Every viewer's request reads the playlist first, as one with a token does | No clock | About 4 ms and 35 µs of CPU for each public segment, by the figures for tokens. Each creation needs a commit to a playlist. It does nothing for checks, caps or stream keys, and nothing for deletions before `upgrade finalize` |
| Carry each setting to the playlist group, which refuses a listing that breaks it | Exact | A replicated rule for each setting, and the work is bought before it is refused |
| The call sleeps for the 5 s that a copy may be old | No state | Every deletion takes 5 s |
| **The call waits until each gateway has the change, or its copy has lapsed** | Viewers pay nothing. One mechanism for every setting. No new format, and gateways of the last release take part | The call is slower. It rests on monotonic clocks that run at about the same rate |

The first was the plan. The others were weighed by reading, and only the last was built.
The earlier decision had ruled out a wait, because an outage of the money group would then stop public viewers. That was wrong: a gateway whose copy has lapsed can still ask the playlist.
P12 itself rests on no clock, as before, since what is listed in private is marked so.

## The design

Each `Sync` names the version that its gateway has, so it already is an acknowledgement. The leader notes it, and a gateway reads again at once when a channel has changed.
A new leader does not know what leases the last one gave. So it counts each present gateway as having asked when its own term began.

For a viewer with no token, a gateway goes by:

1. a fresh copy;
2. else the playlist, which knows of a turn to private and of a deletion;
3. else its old copy, but only if for 2 s no gateway that it hears has reached the money group, [none has a much later copy](../../bugs/viewers/gateway-that-slept-through-a-deletion.md), and it has not seen the name deleted;
4. else nothing: 503.

The third keeps listed segments playing through an outage of the whole ledger, as P9 asks. It can give an old answer, if the change returned while this gateway was paused or cut off together with all that it still hears, and none of them has reached the ledger since. No gateway can tell that from a plain outage.
The first try also refused when some gateways fell silent together with the ledger, as encoders are sent away then. `TestEveryGatewayServesAListedSegmentWhileTheLedgerIsFrozen` failed, rightly: one gateway's death during an outage looks just the same.

Five runs of each test showed two more faults. A stale copy that said private gave 403 for a channel that had since been deleted, so it now asks the money group, or answers 503.
And a request for a channel that was a moment old could wait 5 s for a frozen ledger before these steps began, which left no time for them. That wait is now a second.

Revoking a signing key does not wait. Tokens are judged against the playlist, so it need not, and a customer may revoke a thousand in a burst.

## What it costs

- These calls wait for one period of reads at most, and one more read: deleting, suspending or resuming a channel, making it private or public, a new stream key, retiring an engine, and a change of checks, caps, low latency or the rate cap.
  40 deletions through the API, with three gateways on four busy cores, took a median of 173 ms and at most 295. The last release took 30 and 32. One just after a gateway was killed took 4,985 ms, and 30 before.
- A gateway that alone is cut off from the whole ledger answers 503 for public segments after 5 s, where it used to serve those that it had seen listed.
- A virtual machine that is frozen with its monotonic clock wakes with a copy that it takes for fresh, until its next read. Bans have the same limit.

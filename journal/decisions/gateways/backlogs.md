# After a lost gateway or a blackout: order the backlog

## The problem

`gateway-lost` had a p99.9 of 1,500 ms or more against 1,000, `gateway-frozen` 1,470 to 2,450 against 1,500, and `ledger-blackout` 4,700 gaps against 3,900.
We had blamed the machine's CPU. To see what else there was, we ran each at two fifths of its size, with the same share of the workers busy, and printed every attempt at the slowest segments.

## A lost gateway

| Step, for a segment that ends as its gateway dies | ms | Floor |
|---|---|---|
| The kernel closes the dead process's sockets. The ledger's came last | 115 to 235 | The same |
| The publisher notices | Up to 250 more | 0 |
| A new connection, the lease and dispatch | 10 to 20 | 10 |
| The whole transcode, twice if it must be checked | 1,000 to 1,200 | 400 to 550 |

So the floor is about 750 ms. Two things stood above it.

`net/http` reports a broken connection only once the request's body returns, and ours was waiting for its next chunk. If that was the trailer, it went into the dead connection, and the resend had to be checked in full. The body now watches its connection close.

The slowest segments shared a worker's six cores with four or five other resends. Publishers spread those over 750 ms, which is 2.7 times their usual rate, and a worker gives all that have their source the same share.
A resend that starts shortly before its own end loses little, and leaves the cores to those that are already late.

| A resend waits, of the time that its segment has left | p99 | p99.9 |
|---|---|---|
| Half, less 250 ms, before the connection was watched (and with older workers) | 1,130 | 1,340 |
| The same, with it watched | 662 | 967 |
| **70%, less 140 ms** | 655 | 801 |
| 80% | 813 | 942 |

Each row is one run of 480 channels and 64 workers for 7 or 8 s, so p99.9 is the second slowest segment. The price is on an idle fleet: a segment that could have caught up unseen now ends a few hundred ms late, once.

## A frozen gateway

Every segment that ends between the freeze and its next missed sign has its trailer sent there, and so is transcoded twice elsewhere. That was 650 ms' worth, dispatched while the next ones came too.
The signs were far apart because a false suspicion cost a second purchase. It [no longer does](slow-or-gone.md). The last sign now comes 350 ms before the end, not 600, and may be 175 ms late, not 375.
At two fifths of the size p99.9 went from 1,790 to 1,210 ms, one run each. The workers changed in between too.

## A blackout

For the 10 s without a ledger, gateways took 4.7 cores to refuse publishers and viewers. When it returned, 3,000 whole segments started within a second, each took 2 to 3 s, and the older half were paid for and lost.
Taken oldest first they need only the usual rate to lose nothing more, and whatever is spare closes the distance.

So in an outage that the other gateways have too, a segment waits where it is, and its publisher is told to stay. Afterwards each starts at a time that follows from its own end, at 1.6 times real time. That needs no queue: each sleeps until its turn.

| Considered | Why not |
|---|---|
| A window of so many segments at work | Its rate depends on how long a whole transcode takes. With real 1080p60, at 1.6 s, a window that suits the lab would never catch up |
| Pacing in the publisher | Encoders that connect directly need it too |

What went wrong on the way:

- A segment that waited to its last moment failed, so its publisher moved. The next gateway had never timed the channel, assumed 2 s for a segment, and shed it at 4 s. That was 170 of 1,414 gaps.
- One old resend in a short outage set the pace for all live segments. The backlog now begins no earlier than its outage.
- A request's `Tombola-Overdue` is stale after such a wait. A channel's last note now waits for the ledger, and makes the gaps before it.

## A rolling restart

On real machines about one segment in eight lacked its top rendition while nine gateways restarted in turn. With every worker linked to every gateway we could not reproduce it, even with the workers restarting too.
It needs `gateways_per_worker: 2`, so that a gateway can have at most about twice its share of the fleet. A stopping gateway's channels scattered over the other eight and stayed, so the last to restart had 2.6 times its share by arithmetic, and 97 of 360 in `rolling-restart`.

A stopping gateway now names the peer with the most headroom, which is the one that has just restarted. That replaced a choice by hash, and advice to move uses the same rule. The scenario went from 23 trimmed segments to none, one run each.
Headroom was the wrong measure, though. On 22 real gateways, with the old choice by hash, some ended with 90 channels and others with 3, and a gateway that trimmed never named an idle one. Headroom is for new broadcasts, and an idle gateway lets those in by small steps.
The choice is now the peer with the fewest channels, among those with any headroom. That has not been run on real machines.
Having publishers return to their first gateway would also level the load, but would move half of the channels a second time after every failure.

## A dead gateway's last sockets

At full size the slowest resends waited 500 ms for their positions: the dead process's link to the ledger was the last to close, so the leader waited out its patience. A publisher now says when its connection broke, and 125 ms of silence is then enough.
We have not shown its gain. Three runs without it had a p99.9 of 812 to 967 ms, and on the same machine the one with it had 952. A slower machine had 2,430 with it.

## At full size

Runs on 8-core virtual machines that differ in speed, and that the steady load keeps 75 to 90% busy. They are shorter than the scenarios, so p99.9 is the 7th to 11th slowest segment, not the 42nd. Other changes landed between rows.

| Scenario | Before | After | Target |
|---|---|---|---|
| `gateway-lost`, p99.9 until listed, ms | 1,290 and 1,510 | 812, 876, 952 and 967, with no stall. On a slower machine 2,430, with 45 stalls | 1,000 |
| The same, on earlier builds with the new pacing | | 1,530 to 2,110 in five runs | |
| `gateway-frozen` | 1,530, and a run with 2 gaps | 1,370, 1,390, 1,530, 1,580 and 1,800, with 0 to 279 stalls and no gap | 1,500 |
| `ledger-blackout`, gaps | 5,145 | 4,035 and 5,115; then 2,943 and 3,147, once publishers stayed and late segments were bought as their lowest rung | 3,900 |

One more run of `gateway-lost` refused over half of its segments, on a machine whose host took much of its CPU.
Where `gateway-lost` misses, the machine is full for two seconds: the slowest segments then wait 500 ms to be listed and 300 to be read. Order cannot help that.

## A gateway whose workers all freeze

On real machines one gateway's three workers belonged to an operator that was paused. It refused new segments, but kept those that had begun, with signs of life, until 52 were gaps. Once another gateway has had workers for a second, it now lets go of those that no worker was given.
We first let go of all. A gateway that only could not hear its workers then paid them beside the next gateway's, and the audit of `one-way` caught it. So a segment that was bought stays, and may be a gap.

## A test that failed for its own reason

The test of a result that comes just before 6 s failed in three of six crowded runs, and never alone. We blamed the disk, and for a while gave it three tries. Pausing its workers did not reproduce it; 120 ms between its fourteen segments did, at once.
Workers that hold outputs for 700 ms get no more work, so the seventh segment waited 5 s, and the test had not yet set the first one's timer.

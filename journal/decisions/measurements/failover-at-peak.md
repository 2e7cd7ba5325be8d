# Failures at peak

Replaced in part by [takeovers](../gateways/takeovers.md).

## The problem

`kestrel-failover` had not been run since segments were streamed. Its targets are a p99.9 of 1 s until a segment is listed at a healthy gateway, and no stall.
All runs here are of that scenario cut to 800 channels, 120 workers and 660 players, still on ten gateways, on six cores of a machine whose load was 35 to 120.
The comparisons leave out runs in which the lab was itself over 30 ms late at p99. Some of those were ten times worse.

The first run had a p99.9 of 1,610 ms, and 16 players stalled.

## Segments in flight at a silent gateway

A publisher noticed silence only 375 ms after the trailer. The next gateway then made the segment whole, twice, since a takeover is checked in full. That took 700 ms at the median,
on workers that were catching up on several at once. So nearly every segment in flight took over a second, and two such faults hit three times as many segments as the 99.9th percentile allows.

| Option | Segments over 1 s; 48 are allowed |
|---|---|
| A sign every 500 ms | Not built: three more writes a segment, and by a rough model little better than one |
| A shorter silence after the trailer | Not built: a busy gateway would be left more often, and each time is paid for |
| No check after a takeover | Not built: the first gateway's check may have rejected those very bytes |
| One promised sign, 750 ms before the end | 68 |
| **The same, 400 ms before the end** | 65, and 53 and 45 once workers were chosen by the wait that they would add |
| **And a new channel borrows the gateway's usual pace** | 29; 38 |

These are from runs of 42 s with the same faults, less the wiped disk. The sign comes as late as still lets the publisher leave by the trailer.
Only a gateway that fails in a segment's last 400 ms is still found late.

A third of the slow segments had gone to a worker of half speed. The scheduler weighed speed by the channel's own pace, and a channel that has just come from another gateway has none.

The wrong guess was that moving the sign would do most of what was left. It moved segments from one kind of miss to the other, and the choice of worker mattered more.

## The player

A viewer who comes at a broadcast's start has 2 s of buffer when the next segment is due. Leaving a paused gateway took all of it: 0.5 s more of the blocking reload, and 1.5 s of the plain one.

| Option | Judgement |
|---|---|
| More buffer | It adds to the delay behind live, which should fall |
| Shorter timeouts | Not built. A slow link, or a busy browser, would abort good downloads and leave its CDN for good |
| Send the blocking reload to two gateways once it is late | Not built. Each stall of an encoder would send its whole audience past the CDN |
| **Hedge any other request after 0.5 s, and keep the first open** | Chosen. A false alarm costs one aborted request, and doubles the delay of the next hedge |

In Chromium, through a pause of its gateway, the least buffer was 0.28 s before and 1.27 s after. In `kestrel-failover` at 800 channels, 16 of 660 players stalled before.

Two still did afterwards, and not at a silent gateway. Their segment was 1.6 s late, and the plain reload had shown nothing new, so they polled once a second and saw it at 2.5 s.
The player now blocks once more. The longest silence fell from 4.5 s to 3.5, and none stalled.

## Whole runs

The lab's players aimed at 6 s behind live until the last two rows, and then at 3.8 s, as the web player now does. Every audit was clean, and no segment was incomplete.

| Build | The lab's own lateness, p99 | p99.9 until listed | Players that stalled |
|---|---|---|---|
| Before | 19 ms | 1,610 ms | 16 |
| All but the usual pace | 8 | 1,010 | 0 |
| All | 23 | 1,060 | 0 |
| All | 20 | 968 | 0 |
| All, on starved cores | 98 | 2,690 | 545 |

So the target is reached with no margin, and not in every run.

## Encoders that connect directly

The longest time between two segments at a healthy gateway, when the encoder's own is paused. It is 2 s with no fault. Three channels each, in two runs, with ffmpeg restarted when it exits:

| Way in | Seconds |
|---|---|
| RTMP to the gateway, with `-rw_timeout` of 1 s | Never noticed in 19 s. The paused host's kernel went on taking the small clip's bytes |
| RTMP through HAProxy, which closes connections when `/readyz` fails twice | 3.9 to 5.3 |
| Uploads through the same | 4.4 to 5.9 |

Nothing on a silent gateway can help, so the remedy is in [the deployment guide](../../../docs/tasks/deploy.md#one-ingest-name). What is left is the lost part of a segment, about a second to notice and reconnect, and the new first segment.

A gateway that drains sends Enhanced RTMP's reconnect request. It names another gateway only if the encoder dialled this one by its own name, since a gateway behind a shared name may not be reachable otherwise.
Neither ffmpeg 5.1 nor 9 knows the request, so it has been tried only with the test's own encoder, which lost no frame.

## Larger failures

`kestrel-outages`, cut likewise, in one run with players 3.8 s behind live. No segment was incomplete, and the audit was clean. Over the run, p99.9 was 2,180 ms and 124 players stalled, so both of its targets were missed.
A run on starved cores had 4 gaps and a p99.9 of 5,500 ms.

| Fault | p99 of the observer's wait in the worst 5 s |
|---|---|
| The largest operator is paused | 1,330 ms |
| The leader's site is cut off, with a fifth of the gateways and workers | 2,570 ms |
| A rolling restart | 138 ms when the leader stopped, and 545 before [a fix](../ledger/one-leader.md#what-went-wrong). At most 446 at a gateway's turn |

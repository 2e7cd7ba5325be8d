# The broadcast in parts, and one sender that retries

## The problem

`Broadcast` had 48 fields and 89 methods in 15 files, and any method could touch any field. Whether an encoder was on air, a standby or refused followed from four flags.
A stream's segment was repeated in two nested loops: `offer` in the broadcast, and the publisher's race between gateways. The lab had a third copy of one of them.
The race knew its attempts only by their gateways, which is how [it came to cancel both](../../bugs/ingest/sender-cancels-the-gateway-that-took-over.md).

## The parts

| Type | Its one job | Fields | Methods |
|---|---|---|---|
| `Broadcast`, before | All of these | 48 | 89 |
| `Broadcast` | The calls that protocols make, those of uploads too | 7 | 33 |
| `encoder` | Who sends, and how to stop it or tell it | 8 | 5 |
| `input` | Silence and stalls | 11 | 5 |
| `cutter` | Frames to dated chunks | 6 | 6 |
| `role` | Newcomer, on air, standby, refused or gone | 14 | 29 |
| `pacer`, `backlog` | When a segment may leave, and when its 6 s begin | 11, 6 | 11, 2 |
| `submitter` | Chunks to flights | 14 | 13 |
| `courier` | A flight to its decision | 6 | 7 |
| `positions` | Places in the playlist, under the only lock that flights share | 6 | 12 |

`role.become` is the one way between states. It checks a table of the allowed changes, and does what entering and leaving each needs.
A flight has a copy of its request, so the feeding goroutine shares no mutable field with it outside `positions`.

| In the sender | Before: fields, of them flags; methods | After |
|---|---|---|
| `Sender` | 16, 1; 39, with one lock for its route, patience, uplink and clocks | 11, 1; 31. `route`, `patience`, `uplink` and `gateway` each have their own |
| `race` | 19, 4; 16, and all of `Sender`'s by embedding | 15, 0; 23 |
| `lane`, now with `attempt` | 9, 4; 0 | 3, 1 and 8, 1; 6. An attempt is sent, waiting, holding, dismissed or cancelled |

| Lines, without tests | Before | After |
|---|---|---|
| `ingest` | 4,154 | 4,870 |
| `publisher`, and now `ingest/pushclient` | 1,804 | 215 and 1,945 |
| Constants that are durations, in all three | 28 | 27 |

**The code grew.** The review had hoped to save lines. About 300 are new behaviour: room for a backlog, ends that are retried, and notice for a dismissed attempt. The rest is twelve more files' imports, and the seams between types.

## Who repeats what

| Failure | Repeated by |
|---|---|
| A gateway fails a stream's segment | `pushclient`'s race alone, with its last try once the segment is overdue. Such a pipeline is an `ingest.Failover` |
| A gateway is unavailable for an upload that it cuts itself | `submitThroughFailures`, since there is no other gateway to go to |
| A refusal for funds or room, while the segment arrives | `ingest.Offer`, which the lab now calls too |

One loop for all three was the plan. But an upload does not pass through the sender, and sending it to itself over HTTP would copy each file again.

## Seams that are left for later

- A segment that no gateway has decided ends in `courier.noteLost`, with its bytes and its header still in hand. That is the place to hand it elsewhere.
- Only `pushclient.route` changes a channel's gateway. `MoveTo` moves it from the next segment on, and `gatelink` already brings channels back that way.
- `Request.Capabilities` replaces each test of a protocol's name in `ingest`. A new kind of live connection needs no entry.

## Not done

The link's JSON calls are not on Connect. Nodes upgrade in any order, so both ends would have to keep the old calls for a release, and Connect has no interim reply for the heartbeat that tells a slow gateway from a cut-off one.

## Speed

60 RTMP channels for 20 s on three cores, run in turn. "After" has all of the release's other changes too. The ingest process's CPU was not read.

| | Before | After |
|---|---|---|
| Wait p50, ms | 72.3; 70.7; 72.6 | 67.6; 68.8; 66.7 |
| p99 | 117.3; 116.5; 113.2 | 117.6; 121.0; 116.1 |
| p99.9 | 127.1; 148.3; 117.6 | 127.7; 130.2; 145.3 |
| Gateways' cores | 0.28; 0.29; 0.24 | 0.26; 0.31; 0.24 |

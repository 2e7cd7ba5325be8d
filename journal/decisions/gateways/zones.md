# Second copies go to another zone

## The problem

A segment's second copy went to the nearest gateway, because its listing waits for that copy. The nearest is in the same building.
In `zone-lost`, one of three zones falls silent for good. In each of three runs, 12 listed segments could then never be fetched. The audit did not call that a breach, since P9 promises only the death of one gateway.
With a whole region lost and the copies inside it, it was 26 segments, and four were missing from recordings.

## The options

| Option | Why not |
|---|---|
| Infer zones from round trips | Zones of one region are 1 or 2 ms apart, which is less than the noise of a busy gateway |
| Store each gateway's zone in the ledger | It needs version 8, so zones would work only after `finalize`. Only the two ends of a link need to know |
| A third copy in another region, made after the listing | It crosses regions with every byte, and still loses the newest segments, which are those that matter |
| Refuse to list unless another zone takes the copy | The loss of one zone of two would stop every channel |
| **Each node names its zone, and tells its peers** | Built |

## What was built

- `zone` and `region` are at the top of a node's file, since they describe the machine. `6ed46092` refuses unknown keys, but ignores `TOMBOLA_ZONE`, so a network that uses the variables can still go back.
- A gateway's location is at the end of its greeting on the store's link. A recorder's is in its call to the roster. Nothing is stored, and no rule of the ledger changed.
- `internal/zones` ranks a place for a copy: another zone of the region, another region, unknown, the same zone. That rank now comes before all the old preferences: the parts' partner, nearness, quickness and the channel's reader. Repairs use it, and a gateway that stops hands its copies away from the *other holder's* zone.
- A recording's owner is chosen as before, so old and new nodes agree on it. Only its backup moves.
- `status` works out the layout from the nodes that answer.

A zone falls silent all at once. A copy is offered to four gateways, 200 ms apart, so a dead zone of four would have used up all four tries. No zone now gets more than two before another has one. `TestACopyIsMadeThoughALargeZoneHasJustFallenSilent` fails without that alone.

| | Before | After |
|---|---|---|
| `segmentstore/placement.go`, lines | 53 | 87 |
| Fields of a greeting | 3 | 4 |
| Durations | | None added |

## Figures

Six gateways and 48 channels on three shared cores, with no stolen time. A segment is lost if a gateway with no fault failed to serve it, and none ever did.

| Scenario, and what nodes name | Seeds | Gaps | Segments lost | Missing from recordings | Players that stalled, of 96 |
|---|---|---|---|---|---|
| `zone-lost`, nothing | 3 | 0 | 12, 12, 12 | 0 | 7, 14, 13 |
| `zone-lost`, zones | 3 | 0 | **0, 0, 0** | 0 | 14, 10, 17 |
| `region-lost`, nothing | 1 | 0 | 26 | 3 | 43 |
| `region-lost`, two zones in each region | 1 | 0 | 26 | 4, all of the lost region's channels | 44 |
| `region-lost`, each region one zone | 3 | 0 | **0, 0, 0** | **0** | 42, 39, 53 |

In `zone-lost` the median wait was 65, 69 and 72 ms without zones, and 66, 70 and 69 ms with them.

| `regions`: median wait, ms, in one run | East | West | Asia |
|---|---|---|---|
| Two zones in each region | 172 | 247 | 278 |
| Each region one zone | 254 | 353 | 504 |
| The target | 130 | 130 | 220 |

So outliving a region with every segment costs 80 to 230 ms on each listing, and every rendition crosses regions once. Staff choose, by naming zones or only regions. `regions` has the first layout, and `region-lost` the second.

## Why two zones do not save a region

The 26 segments in the second `region-lost` row looked like a fault of the placement. They are its choice: another zone of the region ranks above another region, so both copies are in the region that is lost.
One more run, with the channels named, lost 28. All were of east's 16 channels, one to three each, and the other 32 channels lost none. Five of the 28 are missing from recordings.
[Kept sources](../recording/kept-sources.md) do not help. These segments were listed, so their senders had let them go.

## Wrong guesses

- `tools/losses` first showed four segments lost with zones. They had only ever been asked of the dead gateways.
- The audit passed every run without zones. It excuses a failed fetch of the oldest segment, which may just have left the playlist. `zone-lost` now allows none of those, and so fails without zones.

## Left

- The waits of `regions` need near workers, and a playlist group in each region.
- Players stall for up to 5 s while they find a living gateway. Zones do not change that.
- `status` does not know where referees run. A worker's link takes no new field without a new protocol.
- A copy that fell back to its own zone is not moved when another zone returns. It leaves the playlist within seconds.

# A gateway leaves its copies with twelve neighbours

Code: `internal/gateway/segmentstore/neighbours.go` and `pings.go`.

## The problem

The same 400 small channels took 8.8 cores on 100 gateways, and about 2 on ten. Each gateway pinged every other once a second, read `TCP_INFO` from both of its connections with each ten times a second, and sorted all of them for each segment.
In `perf`, those readings were 10.5% of the gateways' CPU and the pings 10.8%, before counting the wakings that pings cause.

## The design

- **Links to all stay open,** since a viewer may ask any gateway for any segment, and a handshake costs as much as a hundred pings.
- **Copies go to twelve neighbours:** the next on a ring, among the safest and nearest. Two stand-ins in another zone are there for when the neighbours' zone falls silent. The gateway that reads a channel still gets its copies.
  While half of the neighbours cannot take a segment, it is placed among all links, as before. Repairs keep the channel's order over all gateways, which readers search.
- **A gateway pings those that it relies on:** its neighbours, and the other holders of segments that may be listed. It also pings one other link in turn four times a second, for news of its room.
- **A roll call** follows a silence of 400 ms: one ping of all peers, which names the silent. That finds the rest of a lost zone before repairs go there. Each gateway then pings the named ones itself.
  It must, since a late sender is charged only while no gateway is silent, and a frozen gateway's senders may come to any.
- **`TCP_INFO` is read from** the neighbours' links, and the twelve connections on which others have most lately called.

With up to 13 gateways, all are each other's neighbours, and nothing changes.

## A lost zone

`zone-lost` has six gateways, so I also ran it with 24, eight in each zone, for 50 s. The machine was shared, and the builds differ in much else. Every audit was clean.

| Build | Incomplete of 1,200 | p50; p99, ms |
|---|---|---|
| `1ae5ea90` | 56 | 79; incomplete |
| With neighbours, twice | 0; 0 | 76 and 67; 3,810 and 4,090 |

That p99 is far above the 533 ms of six gateways. Most of it is in reading, and it is not traced.

## Options

| Option | Why not |
|---|---|
| Each gateway's twelve by rendezvous hash | Some would be the neighbour of twice as many as others, and get twice the bytes. On the ring, zones of equal size give each exactly twelve |
| Eight neighbours | Built. With 16 peers that all stutter, 63 to 69 of 200 copies were sent twice, where the test allows 49. Each peer that is suspected holds up a larger share. Twelve gave up to 51 while copies were still hedged at 70 ms, and 36 to 44 since |
| Ping all for as long as any peer is silent | The gateways that do not rely on a frozen one would never learn of it, and would charge its senders |
| Ask the playlist leaders who is silent | They know. But a zone that is lost with its leaders is when the answer matters |
| Leave liveness to TCP's keepalives | A frozen process's kernel answers them |

## Wrong guesses

- My test of the roll call passed without it. All gateways had started together, so they took the same peer in turn at the same moment, and it happened to be the frozen one. Turns now start at random.

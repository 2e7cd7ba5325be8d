# Pushing a segment while it arrives

**Problem.** A gateway can transcode during a segment only if the publisher sends it as it is captured. `/push/v1` could not: its
signed Source, which covers the last byte, came first. A request that lasts two seconds also changes what silence means, and
how a refusal gets back.

Figures are from a 32-core AMD EPYC that other work kept at a load of 20 to 60.

## The form of the request

| Option | Why, or why not |
|---|---|
| A request for each chunk | Not built. A whole push of 8 KB costs 0.15 ms for both ends, so nine would cost about 1.4 ms, and could overtake one another. |
| Plain MPEG-TS, with HTTP trailers | Not built. Proxies may drop trailers, and the bytes do not say which frames are sure to be kept. |
| A WebSocket for each broadcast | Not built. Segments overlap, so it needs multiplexing, and a proxy's timeouts and status codes no longer apply. |
| One request, whose body is records | Chosen. Nine chunks cost 0.55 ms at 8 KB. At 1.5 MB they cost 2.4 ms, where one costs 2.2. |

The trailer carries the last media, after its fields. So the last chunk and the trailer are one write and one wake-up, a whole
segment is a trailer alone, and version 1 is that trailer with its fields in HTTP headers. The handler has one path.

## Refusing in mid-request

Over HTTP/1.1, Go's server reads up to 256 KB of an unfinished body before it sends a final reply, and so does a proxy built on it.
The time until the client had the refusal, for a body that lasts 2 s:

| Option | Directly | Through Caddy 2.6 |
|---|---|---|
| A final reply at once, in full-duplex mode | 52 ms, nearly all of it Go's client waiting for the body to end | 2,006 ms at 8 KB. 754 ms at 4 Mbit/s, and the connection is closed |
| `102 Processing` that says `answered`; the publisher ends its body; the final reply follows | | 24 ms over HTTP/1.1 and 25 over HTTP/2, with the search for an unknown key. Three refusals used one connection |

The first was the plan. It needs an option in every proxy, whereas proxies already had to pass interim replies. The second
costs one more round trip, at a moment when nobody waits. A client that ignores it gets the refusal after 500 ms, and loses its connection.

## When to leave a gateway

| Option | Why, or why not |
|---|---|
| A heartbeat all the while | Not built: four more writes a segment. It does not help the worst case, a pause just before the trailer. |
| Nothing before the trailer | Not built. Each segment that begins at a silent gateway is then found out only at its end, and transcoded whole. |
| One answer to the header, when the position is leased | Chosen. A gateway that is paused or cut off from the ledger is left after 800 ms, and the next has a second in which to catch up. On a fake clock that segment waits no longer than any other. |

After the trailer, the old 800 ms of silence and a whole transcode make 1.2 s. But a streamed segment is normally answered in
35 ms. So the gateway now gives a sign at 125 ms, and the publisher leaves at 375 ms plus the time that the header's answer took,
which stands for the round trip and the gateway's load. With 160 channels, and one gateway killed, one paused and one cut off, the next gateway
dispatched about 390 ms after the trailer, and no segment was incomplete.

On a slow link the trailer can be seconds behind, and the gateway does not know that it owes anything. So it also starts its
heartbeat at the segment's nominal end.

Leaving the silent request open beside the next cost little with whole segments. With streams, both gateways would buy the rest. So
before the trailer, the first gateway to answer the header keeps the segment, and the others are dropped. A gateway that wakes
with old headers in its sockets starts no work for them, since each says when it was sent.

The silence that is put up with doubles after a false suspicion. That used to need the gateway that was left to speak before the next one
answered, which is a toss-up when all are slow. A test of a slow network then failed 6 runs in 300, and 91 after the rewrite. A next gateway that is
just as slow now counts too, and it failed none of 1,000.

A dead gateway is noticed only at the next chunk, up to 250 ms later, because Go's client reports a broken connection only once the body's
reader returns. That is never later than the trailer, so it was left.

## Cost

A fifth of `kestrel` without its faults: 1,200 channels, two gateways, 200 workers, 20 s.

| Cores | Gateways | Broadcasters and readers | Median wait |
|---|---|---|---|
| The previous release, two runs | 1.12 to 1.15 | 0.40 to 0.41 | 412 to 415 ms |
| Whole segments, two runs | 1.25 to 1.30 | 0.47 to 0.49 | 430 to 444 ms |
| Frame by frame, seven runs | 1.70 to 1.99 | 0.67 to 0.75 | 34 to 41 ms |

In a profile, the push handler was 8% of a gateway, or 0.22 ms a segment. Writes on its links to other nodes were 15%.
A chunk costs a write and a read, and a segment one timer and one goroutine more than its request. Media is read straight into the stream's buffer.

## Filler

An 8 KiB source had one frame, and so nothing to stream. It now has 16, and the same size. But a frame takes a packet in every
rendition, so its four renditions grew from 7.6 to 14.7 KB, and gateways hold that much more. Sources of real size are as they were.

**A wrong guess.** The audit found gaps that came a second late, and the lease's expiry was suspected. It was the lab: a broadcaster
that vanishes sent its first frame half-way through the segment, which put the nominal end a second later.

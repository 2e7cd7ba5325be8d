# Keeping the second copy of a segment's bytes

## The problem

A listed segment must outlive any one gateway, so its copy sits on the path to every listing. Whatever a bad peer
costs that copy goes straight into the tail, and at full bitrate the copy is a third of the bytes that a gateway moves.

## What was built

- One frame and one answer for a whole segment, on a link that is dialled ahead of need.
- The second holder is the first usable gateway in the channel's rendezvous order. Repairs and drains use the same order,
  so a reader who finds both named holders gone asks the first four others. The ledger is never written again.
- A copy's partner is named by a random number that each store draws at start and sends in its greeting. Death,
  restart and silence are then one case: that number is not among the links that answer. The run key from the ledger
  only prompts a new link.
- A peer is avoided while it owes an answer and has been silent for 200 ms plus its round trip. Its late answer still counts.

Not built, so not measured: a fixed buddy for each gateway (a reader could not find repaired copies without knowing the
buddy's buddy at the time), and writing new holders to the playlist (a write for each segment, just after a failure).

## Measurements

Four stores in one process, with a delay line in front of each link port; one run each. The line has no TCP slow start.
Five copies, then the usual second holder stops reading.

| Round trip, rate, segment | Usual copy | First after the pause | Second | Two copies again after |
|---|---|---|---|---|
| Loopback, 10 KB | 0.5 to 1.5 ms | 201 ms | 0.2 ms | 0.7 s |
| 100 ms, 1 Gbit/s, 10 KB | 102 ms | 405 ms | 102 ms | 0.8 s |
| 100 ms, 1 Gbit/s, 1.4 MB | 117 ms | 427 ms | 117 ms | 0.7 s |
| 200 ms, 1 Gbit/s, 1.4 MB | 217 ms | 694 ms | 217 ms | 1.3 s |
| 100 ms, 25 Mbit/s, 1.4 MB | 555 ms | 861 ms | 1,347 ms | 2.2 s |

**Silence alone is not enough.** Without the pulse that a receiver sends every 50 ms during a long copy, the 25 Mbit/s
line made 10 copies of 5 segments: it doubled the traffic on the one link that could least take it. With it, 5.

**A wrong guess: that 32 repairs at once was a safe bound.** On that line, a new segment queued behind them for 2,692 ms.
The bound is now 4 MiB in flight, which gave the 1,347 ms above, and lets 256 small segments go at once.

CPU of both ends together, on one core of a shared AMD EPYC (`go test ./internal/store -run '^$' -bench Hold -cpu 1`):

| Option | 10 KB | 1.4 MB | Kept |
|---|---|---|---|
| As built | 27 to 31 µs | 1.28 to 1.74 ms | Yes |
| The receiver hashes again | 36 to 38 µs | 1.56 to 1.70 ms, beside 1.54 as built | No: the sender is a gateway and TLS covers the way |
| TLS records gathered into 128 KiB writes | | 1.18 to 1.52 ms, beside 1.28 to 1.74 | No: within the noise |
| Pooled receive buffers | | Not built: clearing and returning memory is 5% of the profile | No: every reader would have to count references |

The profile at 1.4 MB is 39% system calls, 38% AES-GCM and 10% copying. Only moving fewer bytes would change much.

## Memory

RFC 8216 wants a removed segment to stay for the playlist's length plus its own. Keeping both copies that long would be
26.5 s each. Only the first holder does; the second drops its copy 2 s after `until`. At 300 segments of 10 KB a second,
that is 138 MB as the store counts it and 153 MB of heap, and a sweep takes 0.1 ms (`-bench Sweep`, when the first holder kept its copy for 28 s).
The price: a segment that has already left the playlist can die with one gateway.

**A full peer costs money, and this is not fixed.** With two gateways of 1,024 MB and 60 full-bitrate channels, nearly twice what they can hold, a gateway goes on
paying for segments that are then not held: `pay_ratio` was 5.3 in two runs. Taking no work for a second after every peer has refused (`1e93bf5`) gave
3.2 and 3.3, but listed 69 and 70 renditions a second, against 86 and 81, so it was taken out again. Not built: peers that say how full they are.

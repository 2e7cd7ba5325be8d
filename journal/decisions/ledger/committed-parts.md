# Parts in the one history

## The problem

A [signed part](../checks/signed-parts.md) may be shown only once every gateway would show the same, and a second gateway holds its bytes.
A playlist cannot take a part back. So whatever fails in mid-segment, the shown parts must be a prefix of the listed rendition, or the rest must be gaps.

## The design

- `AddPart` appends one part of all renditions to the position's slot. The group takes it only from the slot's holder, in order, and checked if the slot has changed hands.
- `Decide` brings the remaining parts, and says how many it has seen. If that is wrong it is refused, with the committed parts, and the gateway offers again.
- The gateway alone prevents a splice. A rendition goes on only if its own earlier parts have the committed hashes, and at the listing only if its parts make up the whole byte for byte.
- The group shows the parts of the first undecided position. The first fixes the segment's date and discontinuity. At the decision it fills the rest with gaps.
- Readers have a cursor, of a position and a count of parts, where they had a position. So parts take [the path of entries](playlist-homes.md), with the same proof that a read is current, and the leader pushes them to the homes only.
- The store holds each part as it is served, and copies it during its hold. The listing names those blobs again, and gives each whole rendition as slices of them.
- The `source` rendition has no parts, since no receipt or seal vouches for a slice of it. Low-latency playlists leave it out.

| Trouble in mid-segment | What happens |
|---|---|
| A commit waits over 300 ms, as in an election | It is refused as stale. The gateway asks the scheduler whether the part would still pass, and sends it again |
| It is refused for any other cause | The segment's other parts wait for its listing |
| The gateway dies | The next learns the parts, their engine and their source's hash from its lease. It checks every job, and goes on where the replay matches, even if the segment is resent whole |
| The resent source begins with other bytes | It is refused, and the rest are gaps |
| The replay differs from a shown part | A referee makes that rendition. The part's receipt is read from its second holder and filed, and the part is withdrawn |
| A new broadcast begins, or this one is stopped | The position cannot be used again. It becomes a gap as long as its shown parts, so their viewers go straight on |

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| Parts inside each entry | Entries are kept for 32 s, and go to recorders. Parts are needed for 16 s, and only by gateways |
| One record in the store that grows | Repairs, drains and downloads all rely on a record that never changes |
| A whole segment that points to its parts' records | After a repair they may be on different gateways. A segment that takes its parts' place is copied as one |
| Seeding the next gateway's scheduler with the shown parts | It would wait for a fetch from a gateway that may be dead too. Hashes are enough to go on |
| A flag on the entry for wrong bytes | Readers are sent only new entries. Withdrawals are a short list in every change |

## What it costs

Two gateways ran for 20 s on three cores of a busy machine, with no viewers, and with `settings.low_latency_share` at 0 and 1 in turn.

| | Gateways' cores | Listing's p50, ms | p99 |
|---|---|---|---|
| 50 channels of 6 Mbit/s | 0.35, 0.36, 0.38 | 32, 35, 31 | 78, 80, 83 |
| In parts | 0.65, 0.65, 0.64 | 33, 29, 32 | 232, 152, 89 |
| The same on a build of an hour later | 0.51, 0.44, 0.49 | 32, 28, 26 | 78, 75, 75 |
| In parts | 0.65, 0.77, 0.63 | 19, 20, 18 | 60, 63, 58 |
| 200 channels of small filler, on that build | 0.40, 0.42, 0.40 | 34, 34, 32 | 64, 63, 59 |
| In parts | 0.84, 0.84, 0.88 | 36, 37, 37 | 71, 66, 72 |

**The target of 50% more is missed.** Parts cost 78% more at a real bitrate, and 110% with filler. The later series gives 42%, but only because whole segments
took more there, for a cause that was not traced. At a real bitrate the median listing comes no later. With filler it is 3 ms later.

Profiles of 375 real segments gave 11.5 ms for each whole, and 21.2 in parts. A worker spends about 1,300.

| Of the 9.7 ms more | ms | What would cut it |
|---|---|---|
| Cutting, hashing and checking 24 parts | 2.1 | About 0.9 by reading into one buffer, and matching only new packets |
| 30 chunks in place of 8 | 2.1 | Fewer chunks, which delay parts |
| Verifying 24 receipts and 5 marks | 1.6 | About 1.0 by one signature for all of a part's renditions |
| Sealing, copying and committing five parts | 1.1 | |
| The collector | 0.7 | |
| Answers and pushes from the ledger | 0.5 | |

All of those cuts together would still leave over 50%. With filler, the signatures alone are a third of a whole segment's 3.5 ms.

`go test ./internal/gateway/fleet -bench CheckParts` times one segment's ladder. These cuts were made:

| | Filler, µs | 6 Mbit/s, µs |
|---|---|---|
| Each part walked its rendition from the start, five times | 421, 411 | 1,954; 2,244 |
| Cutting and scanning only new bytes | 220, 206 | 1,862; 1,470; 1,490; 1,536 |
| And reusing the hash's state | | 1,443; 1,394 |

`internal/ledger/load` ran 3,000 channels with `-nodes 3 -cores 2`, once each. The nodes and the generator shared three cores, which the last two rows nearly filled.

| `-low-latency` | Busiest node, cores | Memory a node, MB | Wait that the ledger adds to a segment, p50 and p99, ms | To a part |
|---|---|---|---|---|
| 0 | 0.50 | 216 | 4.4, 10 | |
| 1,000 | 0.64 | 316 | 6.9, 31 | 6.2, 33 |
| 3,000 | 0.74 | 502 | 10.4, 111 | 9.3, 110 |

One run of `half-kestrel-low-latency`, for 30 s on a busy host of 32 cores, had no incomplete segment and no stall. Its waits were 41, 98 and 239 ms at p50, p99 and p99.9, and gateways took 9 cores.

## How it was tested

`go test ./internal/gateway/pipeline -run ShownParts -part-seeds 300` runs the real sealing against a real group, through takeovers, differing outputs,
lost and repeated commands, elections and changes of access. Each of six planted faults failed at least 9 of its first 20 seeds.

`random-faults-harsh` with every channel in parts broke no promise on three seeds. One of them left 441 of 2,192 segments incomplete, and 344 without parts. That is one run each.

## What failed

- **A part's key left out its rendition.** It was a hash of the seal and the media, so that substitutes would share a blob. But two jobs can make the same media with
  different receipts, and one was then served with the other's proof. Neither the lab's filler nor the simulation had equal renditions. `tombola verify` found it on a real encoder.
- **A sender could have its parts for nothing.** If it began a new broadcast just before each trailer, the gateway took the lost position for the network's fault.
- **A gateway that took over could wait for one more chunk.** Marks were read only from chunks after the first, and a resent segment's first has all that was made so far.
- **A refuted part stayed served if its segment never ended.** Only a listing withdrew it. Gateways now also withdraw on each conviction that names a low-latency channel.

## Limits

- A withdrawal needs the referee, or one surviving gateway that [heard the verdict](../../bugs/checks/half-withdrawn-video.md).
- A change of encoder in mid-segment leaves viewers of whole segments a gap of up to 2 s. Without parts the position is used again.
- Usage counts listed segments, so it leaves out the shown parts of a gap, though the account may be charged for them. That is so of all a sender's waste, with or without parts.

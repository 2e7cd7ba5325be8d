# Which renditions a channel gets

## The problem

The ladder ignored the source. A 360p stream was made three times at 360p, and an audio stream four times, and each was paid for and offered to players.
Nobody could watch the source, or listen without the picture. And no channel could buy more checking than 5%.

## A small source

The hard part is that a player reads the multivariant playlist once, and a source can change size at any keyframe.

| Option | Why not |
|---|---|
| Fix the ladder at a broadcast's first segment | A source that starts small and grows, as a phone's does, stays small for hours. A player that stays over two broadcasts loses its rung |
| Make gaps of the needless rungs | A viewer on 720p meets a wall of gaps when the source shrinks. Players that were told to stay on one rung never leave it |
| Point the playlist at the other rung's URLs, with no change to proofs | A verifier would have to accept any lower rendition under any name, so a cache could swap 240p for 720p unseen |
| **List one job's bytes under each name, and seal that choice** | Taken |

It is decided for each segment from its first frame, so it needs no state, and gateways need not agree on it beforehand. Entries have the same size as before.
The seal's count of receipts had 32 bits and never passed 8, so its top half became the count of derived renditions. An ordinary proof has the same bytes as before.

The lowest of the rungs that come out alike is the one that is made, since its bitrate suits the size. A 360p60 source keeps its 720p rung too, because the small rungs are capped at 30.
The builtin engine copies frames, so all of its rungs are alike. It is exempt, or the demo without ffmpeg would have one rendition.

In Chromium, held on 720p, a live source went from 720p to 360p and back with no stall.

## The source as a rendition

A source may begin with pre-roll, which a player would show twice.

| Option | Why not |
|---|---|
| Cut the pre-roll off | The bytes are no longer the ones that the broadcaster signed, and they do not begin at a keyframe |
| Make a gap | With keyframes 8 s apart, three segments in four would be gaps |
| **List the highest rendition in its place** | Taken. It is the same mechanism as for a small source |

HEVC and 10-bit video get the substitute too. `CODECS` would let most players skip them, but an encoder can change codec under a player that has already chosen.

My first rule offered `source` while half of its segments were its own. With keyframes 4 s apart that is exactly half, and the offer would come and go. It now takes more than two thirds.
Chromium played through changes between the two with no stall, though only the source has B-frames.

The audio rendition is copied out by the gateway. A worker's job would have cost a ticket and a check, to make bytes that the gateway already compares with the source's audio in every output.

## Checking every job

The scheduler already never waived a check once its coin had asked for one, so a channel's rate only changes the coin. A hedge has a coin of its own, which follows the channel's rate too.

`tombola-lab run scenarios/checked.yaml`, one run each, on a busy machine. A worker freezes every second and one dies every three, and the referee is away for 8 s in every 20.

| Checked | Wrong outputs tried | Published | Incomplete, of 900 | Work for a job | Pay ratio |
|---|---|---|---|---|---|
| 5% | 173 | 92 | 8 | 1.35 | 1.16 |
| 100% | 285 | 0 | 45 | 2.59 | 2.09 |

So it costs twice the pay, and more gaps when workers fail: a disputed rendition waits for a referee, and is left out if there is none.

## Caps on frame rates

The default ladder is filled in by the money state machine. Had its new caps been written into the record, a node that replayed an old log would have differed from one that restored an old snapshot.
So the record leaves a default cap out, and readers supply it. That also gives the cap to channels that exist.

# A backlog leaves together if the gateway has room for it

Replaced in part by [a fix for recorded channels](../../bugs/ingest/recorded-backlog-listed-late.md).

## The problem

After a stall of over 4 s, all that it held up reaches the machine at once. Three segments left together, and the rest went one at a time, each with 6 s from its turn.
So a segment could be listed long after its 6 s, and viewers stayed behind. [An earlier fix](../../bugs/ingest/stream-stays-behind-after-a-stall.md) dated them all by their arrival, and one slow worker then lost five of eight.
Both choices are right for some fleet, and the sender does not know which it has.

## Options

| Option | Result |
|---|---|
| Date by arrival, and send three at a time | Built before. With segments of 3 s, the second three end at 6 s and are gaps |
| Infer the room from how the first three fare | Not built. That is known only after up to half of the 6 s |
| State the room in each segment's answer | Not built. The last answer is older than the stall. And when one uplink stalls many channels, each is told of the same room |
| Send all, and let the gateway refuse what does not fit | Not built. A later position's deadline makes gaps of the earlier ones, and refused media has crossed a link that has just been full |
| **Ask when the backlog comes, and have the gateway book what it gives** | Chosen. It costs one round trip, which counts against the 6 s |

## The design

`ingest/backlog.go` keeps a second schedule, which a stall does not move. A whole segment that would wait its turn, and is not ahead of that schedule, is part of a backlog.
The sender then asks `/push/v2/room` for as many as it is behind. Those that get room leave at once, dated by their arrival, and take no turn from the stream that follows.
An older gateway ignores the header, and gives none. Nor does the sender ask while half of its memory is in use: unread input costs none.

`admission/backlog.go` lends what is spare of the workers, the CPU and the link for 4 s, since a gateway settles for fewer renditions after that. A loan lasts 6 s.
One channel may have all that is spare, up to 12 segments. Many together get only this gateway's two fifths, because other gateways see the same workers.

**With no room, the deadline still gives way to the video.** The work does not fit in 6 s in any order, and the video cannot be replaced.

## Figures

| In simulation | Before | After |
|---|---|---|
| A stall of 12 s, with segments of 3 s and room | 7 are dated late | None |
| Stalls of 5 to 19 s, at seven moments of a segment, with room | Not run | None is dated late, and it asks at most twice |
| A stall of 16 s, and one worker that takes 1.9 s | All are listed, late | The same |

## Wrong guesses

- The first rule lent two segments for each spare channel, and forgot the three that had left unasked. With real 720p on three cores, seven segments then took 4.7 s, and one run lost a rendition. It now lends two fewer.
- A last segment of a few frames waited a whole turn, so I made a short segment's turn come sooner. One slow worker then lost that segment. It now asks for room like any other.
- The answer first had 500 ms. The three segments before it have taken the idle connections, so it needs a new one, which is three round trips.

## On real video

Real 720p by RTMP, with the whole network on three cores of a busy machine. "After" is the first rule for lending.

| Stall | Before: longest wait | After |
|---|---|---|
| 8 s | 3.3 s, no gap | 4.0 s, no gap |
| 16 s | 6.9 s, no gap | 6.2 s and one rendition lost; 6.2 s and no gap |
| 16 s, a worker of one core (lint shared the cores in both runs) | 13.9 s; 4 gaps in two renditions | 14.4 s; 11 gaps in three renditions, with two segments missing even at 240p |

The last row lost video, so the final rule was run on that case too: a stall of 16 s, and a worker of one core. The four runs were side by side, on three cores each.

| | `6ed46092` | The final rule |
|---|---|---|
| Renditions that became gaps | 17; 7 | 5; 5 |
| Seconds listed in some rendition, of 52 | 52; 52 | 52; 52 |
| Longest wait, s | 7.5; 10.9 | 12.3; 11.4 |

No video is lost, though one run had a gap at 240p. With no room, the backlog is still listed well past its 6 s, and later than before.

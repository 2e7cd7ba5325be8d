# Uploads that a gateway held were dropped, or had their gaps late

A checker outside the lab times each upload from when its sender first sent it, and excuses no fault. Two of its rules broke: that a position absent at 6 s is never listed, and that no answered read lacks a gap at 6.5 s.
One scenario takes the ledger out for 2 to 14 s while a gateway is paused, killed or cut off. The other puts all 19 nodes on one core beside 60 busy loops. I traced cases with a log of every claim, forward and cut.

| Each run has 1,010 uploads | In no position at all | Late gaps | Listed late | Refused as "keep moving" |
|---|---|---|---|---|
| Outages, `0855db6f` | 79 | 12 | 3 | |
| Outages, before these fixes | 30; 27 | 18; 23 | 4; 2 | 11; 5 |
| Outages, after | 25 | 20 | 1 | 0 |

| Each run has 420 uploads | Late gaps | Seconds late, in all | Listed late |
|---|---|---|---|
| Starved, before | 67; 82 | 421; 424 | 1; 0 |
| Starved, after | 57; 61; 65 | 210; 250; 293 | 0; 0; 0 |

In the last two starved runs, some channels of every kind had no read answered for 16 to 24 s. So 14 and 74 positions left their playlists unseen.

Late gaps had risen since `0855db6f` while uploads that vanished with no gap had fallen by more. The rule does not count those.

## Mended

| Cause | Fix |
|---|---|
| With the owner dead and the ledger's nodes dead too, each failed forward counted as a move. Six took 0.6 s, and the upload got 503, which ffmpeg never reads | A request that the group did not answer has made no move |
| A retry at one gateway got the position 10 ms before the first try that another held, and so had 2.5 s too long | The first try, when it comes, brings the deadline forward: `FirstTry` in a claim |
| A body was not read until its owner was known. One that outgrew the socket's buffer, or came by HTTP/2, was then dated late | It is read ahead after 0.1 s |
| Starved gateways timed each other out, and took the channel from each other for 20 s with no position given | A gateway's own pause counts against neither the owner nor the ledger. The two were measured only together |

My first `FirstTry` waited until the position was opened. After a cut, that can take 2.5 s longer than the note that reserves it, and five uploads of one run were still listed late. It now applies to a noted position too.

## What seemed to have no fix

That was too strong: [a later look](uploads-after-an-outage.md) found more causes, and mended them.

| Case | Why |
|---|---|
| The first try is in a paused or cut-off gateway until its retry has been listed | To every other node this is a sender that was late. Dating such a file by its sender's schedule would make gaps of the files of any sender that pauses |
| The only gateway that has the file is paused, dead or cut off, or a read is answered in the moment between the ledger's return and that gateway's next call | The group cannot tell this from an encoder that has stopped. A stream does better only because its position is leased 2 s before its end |
| A gateway with 13 ms of CPU a second accepts the connection up to 10 s after it came | The same. Signed publishers broke the rule in those runs too |

## Tests

`held_test.go` in `internal/ingest`, and `testdata/first-try.txt` in `internal/ledger/playlist`.

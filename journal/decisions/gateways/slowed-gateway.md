# A gateway that slows down moves its channels

Replaced by [A gateway that is much slower than most is avoided](avoiding-slow-gateways.md).

## The problem

In [`kestrel-peak` on 155 machines](../measurements/kestrel-peak.md), 858 of 360,000 segments were incomplete, nearly all at 8 of the 150 gateways. Their hosts had lost up to 1.1 of 4 cores to other tenants, and their traffic crosses a tunnel that needs those cores.
Each time, the gateway's waits rose from 1 s to 5 s over 4 to 7 s, and only then was anything lost. Over a hundred others had room all along.

Nothing moved a channel in that time. A publisher leaves a gateway that is silent, and this one was not. Admission refuses a channel that is on air only after seconds of harm. A gateway advised a move only once it had cut a rendition.

`gateway-slowed` shows it on one machine: one of six gateways loses half of the bandwidth that it needs, all at once.

## Options

Each cell is the incomplete segments of one run, of 2,100 or 2,400. The runs of a column were side by side on a busy machine.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 75 | 1 | 21 | 21 | 42 | 48 |
| A. Advise a move in a segment's reply, by the median of the last nine waits | | 26 | | | | |
| A, and copies avoid a slow peer | | 39 | | | | |
| B. Refuse a segment at its first frame, by how many are waiting | 17 | | | | | |
| B, and copies avoid a slow peer | 7 | 16 | | | | |
| **The same, corrected as below** | | | **10** | **12** | **18** | **9** |

I built [A](slowed-gateway-advice-in-reply.patch) first, since the header for it existed. It is late twice. A wait of 4 s is known only 4 s later, and by then the channel has sent two more segments. Its first advice came 5 s after the trouble began.

B counts the segments that have ended and are undecided, which gives their mean wait at once. It refuses as `unavailable` and names a quicker gateway, which released publishers follow with nothing lost. Its first move came after 1 s.
At first it moved only half of the channels. I made three corrections together, and did not measure them apart:

- It forgot each peer that did not answer over its own full link.
- It counted each move against a peer's headroom, which is the pace for new broadcasts.
- It refused a channel only once, and some came back.

It moved 20 channels a second. In `tenfold`, where a gateway has 600, that would take 30 s. It now moves up to half of them in each segment's time.

With real publishers, 24 of 29 refusals then went to ones that knew no other gateway. Each cost 250 ms, and sent a keyframe over the full link again. A sender that brings a refused segment back is now left alone for 20 s.
In that run the six that could move left after 3 to 12 s, and lost 8 segments between them.

## Why it does not stampede

A pause of the ledger makes every gateway slow at once. So a gateway waits 300 ms, in which it asks one other, and stays if most of those that it has heard since are slow too. It moves nothing to a gateway with no headroom, so a network that is full moves nothing.

## What remains

Segments that were already at the gateway can still be lost, since a gateway that is alive keeps the positions that it has paid for, even while another has the segment and waits. That was the usual cause of a loss in `tenfold`.
Giving those up would have the fund pay for a second purchase, whenever a tenant could make a gateway slow. I did not try it. Viewers who read through it keep its link full. Uploads do not move.

# Prices by CPU, and sources that are refused

## The problem

A job cost `rate × height / 360 × duration / 2 s`, whatever its source. By the scheduler's estimate a ladder from 2160p60 takes three and a half times the CPU of one from 720p30, and both paid 499.
Pre-roll was free, so an encoder with a keyframe every 10 s had workers decode most frames several times for nothing. Nothing let an account bound what an encoder sent.

## Who pays for decoding

An attempt decodes once, however many renditions it makes. But a job's price must not depend on how it was grouped: the ticket is issued for the job, and a check often runs alone.
These figures are worked out from the estimate, for the default ladder.

| Each job pays for its encoding, and | 2160p60 over 720p30 (in CPU, 3.5) | Trouble |
|---|---|---|
| All of the decoding | 7.2 | The account pays four times for what is done once |
| All of it if it is its attempt's first | 3.5 | A check of one job costs a whole decoding, which puts `pay_ratio` of the lab's 1080p filler near its limit of 1.08 |
| A quarter | 3.5 | A ladder of one rung pays for a quarter of its decoding |
| **An equal share among the segment's jobs** | **3.5** | The assignment must say how many there are. A lone check or hedge is underpaid for its decoding |

## The unit

A rate was the price of two seconds of 360p. Keeping that would have raised the default ladder's price by a third, since encoding goes by area and the old price by height.
So the ladder's price is kept instead: a rate is a fifth of it. The reference is worked out from the same estimate, so a better estimate changes only how sources compare.
Gateways and workers must have the same estimate, so changing it later is a change of protocol.

The bond is left at 4,000 times the rate, since the ledger's log must replay as it was written. It therefore covers fewer jobs of a heavy source.

## What a sender could understate

| Stated | Held against |
|---|---|
| The picture | The bytes, by gateway and worker. If sound comes first, the first ticket is for no picture and is replaced at the trailer |
| The frame rate | The frames that are kept. A tenth more, and two, pass as jitter |

The audit takes the picture from the scenario and not from the gateway.

## Caps

A cap on bitrate cannot be held against one segment: an encoder with a buffer of 2 s may send nearly twice its rate in one. A margin of two would let a stream stay at 1.9 times the cap for ever.
So the excess adds up, and 2 s of it stops the stream.

"No worker could transcode it in time" is three times real time, at which a job ends just as its segment is listed without it. A decoder and an encoder have one thread each, so each is held against
one nominal core, whatever the fleet. The largest worker counts only at a broadcast's start: later, a shrinking fleet is overload, and passes.

## With real encoders

ffmpeg sent each source over RTMP to `tombola dev` on four cores, whose four workers had one core each.

| Source | Segments | Tickets that stood, for each segment |
|---|---|---|
| 720p30 | 8 whole | 662, with 11 checks of workers on probation |
| 1080p60 | 8 whole | 962, with one check |
| 2160p60 | 4 whole, and 4 without some rendition | 1,464 |
| 2160p at 120 frames a second | 2 whole. The third had pre-roll, and stopped the stream | |
| 2160p at 200 | Refused at its first frame | Nothing was issued |

Over each cap, the encoder printed the cause within 1 s, or 2.6 s for the bitrate. SRT and ffmpeg's uploader show no cause, so there it is only in the gateway's log.

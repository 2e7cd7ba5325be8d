# Dropping frames under a cap

## The problem

Small renditions of a 60 fps source spent CPU on frames that their bitrate could not carry. Dropping some must give the same bytes for any chunking,
and the structural check must know exactly which are left, without decoding.

| Rule | Against it |
|---|---|
| Every second frame, by count | A screen that sends five frames a second under a nominal 60 would lose half, and a source faster than its header is not capped. |
| One frame in each thirtieth of a second | 50 becomes 30 with a judder, and timestamps in whole milliseconds flicker across the lines. |
| A phase that runs through the broadcast | A segment's first frame may be dropped, so keyframes no longer line up between renditions, and a segment of one frame has none. |
| Go marks each frame before the decoder | The only one with a single copy of the rule. But a P-frame's fate depends on B-frames that come after it, so about three more frames would be left for after the last byte. |
| **A least gap, and a leaky bucket** | Chosen. |

These were reasoned, and only the last was built. The gap lies halfway between two multiples of the source's interval, so 7 ms of jitter at 60 fps changes nothing.
A source that is nominally within the cap has no gap at all, so a shaky 30 fps loses no frame. The bucket holds one that lied.

The price is that ffmpeg mirrors the rule in a `select` expression. A test decodes the output and reads each frame's number from its brightness, for nine kinds of timing, across two segments.

## Timestamps that disagree with the bitstream

Some encoders use B-frames and stamp them in decoding order. Their decoder shows those timestamps shuffled, so the two copies of the rule would disagree, even at 30 fps.
If a source states that it reorders, yet shows its first frame when it is decoded, both copies count frames instead.

## What is left

The first frame is always kept, so a halved segment with an odd number of frames ends in one short interval. Over RTMP for ten seconds, 50 and 60 fps had none,
and 59.94 with a keyframe every 250 frames had one, of 17 ms.

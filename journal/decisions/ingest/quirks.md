# Streams that ffmpeg plays and Tombola did not

## The problem

Twelve files, each standing for a kind of trouble that users of other live servers had reported, went byte for byte into a running network.

| File | Before | After |
|---|---|---|
| Separate fields; two sequence parameter sets; a broken SEI; a lost HEVC frame | All gaps. Only an uploader heard of it, and was told that no worker was in time | 150, 300, 300 and 299 frames |
| A cut VUI | Refused | 300 frames |
| One wrong NAL length | The broadcast ended after 118 frames | 300 frames |
| B-frames without offsets | 300 frames, only because its keyframes fell on the cuts. With a longer GOP, pictures were out of order | 300 frames |
| A screen that is still for 10 s | Two discontinuities | None, and no stall in Chromium |
| DVB's AC-3 | On air in silence | Refused by name |
| Interlaced; full range; HDR | Combed; right; not declared | Clean; right; declared |

Of 44 streams of these kinds that the tests make, 39 failed before. [Damage](../checks/concealment.md) and [pauses](pauses.md) have pages of their own.

## Where each repair lives

Whatever can be put right without decoding is done in the segmenter, before the source is signed. A worker then sees one frame in each PES packet, with true timestamps,
and the structural check did not have to learn any quirk. A sender of `/push/` who cuts for itself must do the same.

**Headers.** The library's parser fails on a cut VUI, on HEVC sub-layer profiles and on long-term references. Separate fields and picture order need slice headers, which it does not read.
So `h26x` has its own reader, which insists only on what precedes the VUI. It agreed with the library on 17 sets from real encoders.

**Frames and messages.** Holding every frame until the next begins would be simplest, and would add a frame to every wait. Instead a frame goes on at once, until a message is
seen to continue one. That nearly always happens at the first keyframe, which has not been sent yet and can be mended.
Looking for a second picture in each message cost about 8% of RTMP's CPU (600 channels a core against 550). RTMP gives each unit's length, so its last unit is no longer searched, and
three pairs of runs then had 573 against 580. MPEG-TS still pays, about 0.15 ms for a second of 6 Mbit/s.

**Timestamps.** The engine counts frames, so wrong timestamps seemed harmless. But the cut then falls between a P-frame and its B-frames, and a picture is shown twice and another never.
Predicting a frame's time from its order count needs a fixed step, which the standard does not promise. Sorting the timestamps needs only a delay, and only faulty streams pay it.
By the time that a B-frame proves the fault, its P-frame has been sent. So a gap in the order count, from a stream that has shown no offset, starts the delay on suspicion, for one GOP.

**Orientation.** By the standard the message lapses at each IDR, and ffmpeg's own `h264_metadata` writes it once. So one that has been seen only once stays.
ffmpeg 5.1 rebuilds its filters wherever the message comes or goes, even with `-reinit_filter 0`, which reset the count of the pre-roll. It is taken out before decoding.

**HDR** is declared and not tone-mapped. `zscale`, `tonemap` and `lut3d` compute in floating point with code for each kind of CPU, and outputs must match bit for bit. That was reasoned, and not measured.
The price is 8-bit PQ, which Apple's players do not take.

## SRT

The library rejects callers with `tlpktdrop=0` or an old version inside its own handshake code, and its configuration refuses to relax either. Accepting them takes a fork, or a relay
that rewrites handshakes and costs every packet two more system calls. They are logged with the cause instead, from the library's own log.

SRT carries a cause only in a rejection. Rejecting the next connection after every fault in the media would also turn away someone who has just put it right. So it takes the same fault twice.

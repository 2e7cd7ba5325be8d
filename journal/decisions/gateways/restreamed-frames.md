# A restream knows a picture by its bytes, and squeezes a lead-in that it cannot leave out

**The problem.** Each source begins at a keyframe, so it may repeat pictures of the last. [The first design](restreams.md) left out those whose decoding time had passed. But the segmenter moves those times: while a picture is held, and at a wrap. Outside tests saw a GOP loop for as long as a screen was still, and 8 s come twice at a wrap.

## Which pictures a service has had

| By | For | Against |
|---|---|---|
| Decoding time | One comparison | Wrong wherever timestamps move |
| `LeadIn` alone | It is what viewers go by | It says which pictures not to show, and not whether this decoder has had them. After a gap or a switch it has not, and the rest would be garbage until the next keyframe. It also misses a held picture, and a reference that was sent ahead of its B-frames |
| A picture's last bytes | Nothing is read twice | Filler makes unlike pictures end alike. On paper only |
| **A hash of each picture, bounded by `LeadIn`** | A match proves that the decoder is in the right state | A lead-in is copied out and hashed again |

A source's start is left out if it equals the end of the last source, from one of that one's keyframes. Bytes alone would drop every slate but the first, since all are alike. So the match may cover no more pictures that were shown than `LeadIn` and one, which is the held picture. Captions are left out of the hash, since the segmenter takes them off a held picture.

**I first sent a held keyframe again,** as harmless. The test with open GOPs showed picture 101 three times. That is no IDR picture, and a decoder would have had one frame number twice. It is now left out too. The price is that HEVC of one unchanging IDR picture can lose one copy at the start of a segment.

Pictures that come after the last shown one in decoding order are not sent. The next source brings them, or they are the copy of an IDR picture that stops a transcoder.

## A lead-in that the service lacks

A backup that takes over in the middle of a GOP needs up to 10 s of pictures that nobody should see. H.264 cannot mark a picture as not to be shown, and no gateway decodes.

| Option | The service, with a switch 8 s into a GOP of 10 s |
|---|---|
| Send them at their own times, as before | Shows 8 s again with no sound, and is 8 s ahead of its clock for good |
| Wait for the next keyframe | Freezes for 2 s here and for up to 10, and lacks pictures that viewers got |
| **Send them a millisecond apart** | Shows a flicker of 0.2 s, with a hole in the sound of that length. It has every picture that viewers got |

The second was not built. The outside test's variant with a backup only counts pictures, so it still finds 200 more than viewers got. None of them is sent twice.

A connection's first source is not squeezed. Receivers guess the frame rate from their first pictures, and there is no timeline to keep.

## Where the timestamps go on

At a discontinuity a source is shifted by the least amount that lets each track follow its own last frame. So a wrap leaves no hole at all. It used to add 40 ms after the later track, which could also show a slate before the last reordered picture.

Timestamps used to leave out an encoder's absence, and MediaMTX's recorder starts afresh once a stream is 5 s off its clock. They now go on at most 1 s behind the time that the connection has been open.

## What was tried on receivers

One broadcast with GOPs of 10 s: the primary is killed, the backup's picture is still for 7 s, it finishes, slates follow, another encoder comes, and the broadcast is ended. MediaMTX by RTMP and by SRT, nginx-rtmp, ffmpeg's RTMP listener, `srt-live-transmit` and GStreamer's `srtsrc` each kept the same 1,041 pictures and 2,269 frames of sound. No timestamp went back, and ffmpeg decoded all with no error.

The first run found two more faults:

- **MediaMTX by SRT lost 10 s after the still.** Its demultiplexer holds a picture of unstated size until the next begins, and then dates it by that arrival. Its recorder took that for drift. It is also why it never kept a stream's last picture. Pictures now state their size. One of over 64 KiB cannot, and is still held.
- **ffmpeg found a track of subtitles** in the `onMetaData` that was sent again at a slate. That is now sent once.

HEVC, open GOPs and video with no sound, each across a wrap, then reached MediaMTX by both protocols with all 420 pictures decoding as the encoder's own.

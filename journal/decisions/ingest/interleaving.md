# Tracks are ordered by their timestamps before they are cut

**The problem.** The streaming segmenter read meaning into arrival: 600 ms of audio with no video was a pause. Video that came in clumps of 1.5 s lost about half of its frames, and a track that came seconds late
left the first segment without it, which stops hls.js for good. A mute dropped the audio track. Twelve generated streams of these kinds were added to `samples.Quirks`, and eleven failed (single stray audio times already played).

| Option | Verdict |
|---|---|
| Raise the 600 ms | Every pause of a shared screen is then late for as long as it lasts, and a longer clump still loses frames |
| Teach the timeline to take back a pause | Chunks have gone to workers by then, and nothing may be taken back |
| Hold both tracks for a fixed time | Adds that time to every segment's wait |
| **A stage before the timeline, in which only a track that is ahead waits** | Chosen. An ordinary stream passes at once, and the timeline's own rules did not change |

The interleaver lets audio lead by 250 ms and video by 1.2 s, which is what ffmpeg's muxers need. Beyond that the leader queues. The other track is declared absent only when it is 2.5 s behind,
or a second more than it has lately been, and never in a stream's first 5 s. From then on the leader is delayed only by the lag that was learnt.

A true pause so delays one segment. With the whole 2.5 s, Chromium at the live edge was left with as little as 0.95 s in hand (three pauses, on a loaded machine where it played 5 to 6 s behind). The player aims at 3.8 s behind, where that would be a stall.
So video that has been punctual is awaited only until 1.2 s past its segment's end, which costs a viewer nothing while the segment is not due. The same three pauses then left 1.9 s or more, and two mutes 2.0, against 2.5 for a steady stream. None stalled at its pause.
The price is that a first clump of 2 s in mid-stream loses frames if it begins in the last 0.8 s of a segment.
`ffmpeg -re` with a `select` filter is no sender for this trial: the gateway got nothing during its pauses, and the players stalled for 4 s.

What had to be thought through:

- **A lookahead keeps frames through a pause**, and they come out as old as the pause is long. Learning a lag from them would delay all later audio by that much. So a lag is learnt only from frames that come at least as fast as the other track,
  it starts afresh at a hole in the timestamps, and the video's is capped at 4 s. The audio's cannot be capped: audio that is later than the wait falls under silence, and would all be dropped.
- **Shortening the wait for an encoder that has paused before** was dropped. An outage looks the same, and the first clump after it would lose frames.
- **Silence** is an AAC frame with no bands, 11 bytes for mono, written for channel layouts 1 to 7. A property test found that the first sound after a mute was lost: it was held as a possible stray while silence ran over it.
  Now a timestamp near the other track's is never doubted, and silence stays 200 ms behind the video.
- **A stray timestamp** can be told from a jump only by the next one, so a frame that jumps by over 1 s waits for it. A smaller threshold took B-frames that are stamped in display order at 4 frames a second for strays.

**An outage that takes a keyframe.** The frames after it count their order from a keyframe that the decoder never saw, so it drops some and the retimer "repaired" the rest, 1.2 s out of sync.
Dropping until the next keyframe after any hole would freeze a 10 s GOP for one lost frame, and a gap in `frame_num` misses one hole in eight, since x264 counts to 16.
What matters is what the decoder sees: a frame that is stamped after all before the hole, and whose order count is not. Only then are frames dropped. Three of eight holes failed before, and none after.

## Why a first long lateness must lose frames

Take two streams whose video stops at time T while the audio goes on. In one it has paused. In the other it comes W later. Until then their bytes and arrival times are the same, so any design does the same for both.
Either it lists T to T+W without that video, which P1 makes final, or it waits, and the viewers of the first stream stall once W is past the 1.5 s that a player has in hand. So what is left to choose is what becomes of the late frames:

| Choice | Cost |
|---|---|
| Wait longer | Every real pause or mute stalls viewers |
| List them afterwards, beside silence or a still picture | Every frame appears, seconds out of sync, and the channel falls behind by W for good. The frames that a lookahead keeps through a real pause look the same, so each pause would do it again |
| Go back, and list the other track twice | The same delay, and repeated speech |
| **Drop them, learn the lag, and say so** | Chosen. It happens once, and the next lateness of that size loses nothing |

The loss used to be silent. Now more than 8 such frames put the track's name in the channel's status and the log.

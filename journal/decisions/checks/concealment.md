# Playing a damaged source without convicting anyone

Replaced in part by [undefined-pixels](undefined-pixels.md).

## The problem

Any complaint from the decoder failed the job, so one lost frame made a gap of every segment that needed it: 10 s for a long GOP. That was chosen because a referee could not vouch for a concealed picture.

## Do honest runs agree?

One frame of 30 was damaged, in 12 ways of each kind. Each source ran whole and alone, and then frame by frame beside another rendition. The figures count sources on which the bytes differed.

| Damage | H.264, 5.1 and 9.0 | HEVC, 5.1 | HEVC, 9.0 | Of those, without any complaint |
|---|---|---|---|---|
| A frame cut short | 0 | 0 | 7 | 7 |
| Noise at a frame's end | 0 | 0 | 2 | 1 |
| A lost slice | 0 | 0 | 9 | 9 |
| A lost frame | 0 | 0 | 0 | 0 |

The HEVC decoder leaves a missing area as its buffer was. From version 7, which buffer that is depends on when another thread gave it back. ffmpeg says nothing, so this was a way to
convict an honest worker before any damage was concealed. My first design trusted the log alone, and would have kept it.

## Options

| Option | Why not, or why |
|---|---|
| The referee runs twice, and convicts if its runs agree | It already does. Both runs are whole, and the worker's was streamed, so they can agree with each other and not with it |
| A worker says that a source is damaged, and the job runs twice | A cheat would not say so |
| Decode in the filter thread, with the `movie` filter | It takes no decoder flags, and without `output_corrupt` 9.0 drops every frame from a lost one to the next keyframe |
| Never convict on HEVC | A cheat could choose its sources |
| **Mark an output whose decoder complained, and convict nobody if the referee's has the mark** | The mark is in the signed bytes, so a cheat cannot claim it. Gateways read it to tell the broadcaster |
| **Drop an HEVC frame that ingest knows to be incomplete** | A lost frame is concealed the same way on every run, so real losses give equal bytes |
| **Before convicting on HEVC, look for holes** | A run that frees no buffer gets each one zeroed. It found every source above that differed, and none of the sound ones |

What remains: a cheat is not convicted on a damaged source, though a check still replaces its output. The same holds for HEVC that is too large to keep in memory.
HEVC that is damaged before it reaches ingest can still give two outputs on 9.0, of which the referee's is listed if they meet.

## A lost HEVC frame

The decoder puts grey in its place. In the test file, with one keyframe in 8 s, the picture was then grey for 7 s. Making up the lost frame would take a CABAC encoder.
But a slice names its references by their distance, so ingest closes the gap in the order counts, and the next frame then refers to the one before the loss.
It does so only if that frame's nearest reference never came, since an encoder may skip counts on purpose. With B-frames the distances would not line up, and the grey stays.

## Frames that the decoder drops

A rendition must have the source's timestamps, so a missing frame must be put back. ffmpeg's `fps` filter would force a constant rate on every source, and a second pass cannot take back what
was streamed. Allowing fewer frames would weaken the structural check. So Tombola writes [an all-skip frame](../ingest/pauses.md) at the end.

Frames are matched by count, so those after a dropped one come early until the segment ends. Matching by timestamp would be exact, but the pre-roll is dropped by count before any timestamp is sure.
That matters only if a decoder drops many, as 9.0 did for HEVC until it was given `output_corrupt`.

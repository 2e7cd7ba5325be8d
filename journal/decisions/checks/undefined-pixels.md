# Proving that honest runs cannot differ

## The problem

A referee ran a job twice, and convicted if its runs agreed with each other and not with the worker. On ffmpeg 9, one H.264 field without its last slice
had four honest workers of four banned in a minute (an earlier trial, not repeated). The decoder says nothing, and leaves what the buffer last held. The referee's runs were alike, so they shared that.
Only HEVC was searched for such holes, and grey, RGB and anything over 1.5 GiB were let off, so a cheat could choose its sources.

A lack of memory did the same. At the engine's own limit of 1 GiB, a worker's ladder lost a picture and concealed it, and the referee's one rendition did not.

## Holes

| Option | Why not, or why |
|---|---|
| Search H.264 as HEVC was: any zero in any plane of a run that reuses no buffer | Black in full range is zero too, so more sound sources convict nobody |
| Count macroblocks in Go | A slice's header says where it begins, and only its entropy decoder where it ends |
| Make the worker's decoder wipe each buffer | ffmpeg has no flag for it, and a filter can write in place only once the decoder has let go |
| Wipe buffers after a short delay, so that memory is bounded | A long-term reference comes back unwiped, and a sender chooses those |
| **Zero in all of Y, U and V at one pixel** | No true colour is that, but a sender can code it. In grey and RGB it is black |
| **For those, decode again into dyed buffers, and compare** | Exact: black stays black, and a hole takes the dye |
| **Also compare a run that reuses no buffer with one that does, on a heap that glibc fills** | It catches what sampling would miss, for one more decode |
| **Demand one picture for each frame** | A picture that is never shown can have a hole, and others can be predicted from it |
| **Replay the worker's set of renditions** | It guards against whatever else makes a rendition depend on its company |

Dyeing took four tries. `reverse` lets go only when asked, and nothing asks while the input is open. `shuffleframes` lets go at once, but `split`, `setpts` and `scale`
pass on one picture of a burst and then wait, so only `lut` and `crop` follow it. Repeating the keyframe to fill the pool works on 5.1, but 9.0 refuses an open group's keyframe that comes twice ("Duplicate POC"),
whether or not a sequence ends between them, or its parameter sets change. Repeating the source works on both.

One frame of 40 was damaged in seven ways: a slice lost, doubled, cut, swapped or taken from the frame before, and a bit flipped in a header or anywhere. There were 42 sources in each of
CABAC, CAVLC, MBAFF and RGB H.264, and colour and grey HEVC. Each ran whole and alone, and in chunks beside another rendition.

| ffmpeg | Decoder complained | Search found it | Neither | Outputs differed | Of those, neither |
|---|---|---|---|---|---|
| 5.1.9 | 149 | 34 | 69 | 0 | 0 |
| 9.0.2 | 149 | 34 | 69 | 14 | 0 |

A search of 720p30 took 0.6 to 0.9 s on a busy machine. It starts with the referee's runs when the claims differ.

What still convicts nobody: a source with real damage, and one that decodes to more than half of the referee's memory, or 16 GiB. [Some sound sources](../../bugs/checks/sound-sources-convict-nobody.md) did too.

## Pictures that are never shown

An open group's keyframe names references that never came, and the decoder makes grey pictures for them. `reverse` never sees those, so their buffers went back to the pool.
A hole in a picture that inherited one was grey in both of the search's runs, and passed: the third frame of an x265 stream, on 5.1 and 9.0.

| Option | Why not, or why |
|---|---|
| Suspect grey as zero is suspected | The smallest hole is four samples, and sound video has those |
| Rewrite the keyframe to name no reference | It takes the whole slice header and its parameter sets, and does nothing for a later keyframe or for H.264's gaps |
| Decode each picture in a process of its own | Seconds for each dispute |
| **Give the decoder a thread for each frame** | Each thread keeps the references of its frame until its next, which never comes. So no buffer returns, whatever the reason that it was not shown |

It is one flag. The search of two seconds of 1080p60 went from 0.43 to 0.7–0.8 GB, and took no longer.

## Memory

| Option | Why not, or why |
|---|---|
| Know a shortage by its log | H.264 reports some failed allocations only as "decode_slice_header error". At nine limits of 65, the old engine signed other bytes or blamed the source |
| Fail a run whose peak was near the limit | A child's peak starts at its parent's, so a large worker would fail every job |
| **Kill at the limit, and refuse no allocation** | A killed run signs nothing. The worker looks four times a second. The kernel's limit stays, 4 GiB higher, where no accepted source reaches |
| **Refuse to start where the kernel would refuse** | That is `ulimit -v`, `ulimit -d`, and strict overcommit |

The door refuses a source whose pictures need over 1 GiB, so a sound source is never killed for it.

## Timestamps out of order

GStreamer's FLV stamps some B-frames later than their neighbours. Such segments were marked as damaged. I guessed that the two copies of the rule for the cap disagreed by a frame.
The truth was worse: after one such pair, ffmpeg 5.1 replaces every timestamp by a count from 0, the filter saw no time pass, and the cap dropped nearly all that followed. Those frames now count as one nominal interval each.

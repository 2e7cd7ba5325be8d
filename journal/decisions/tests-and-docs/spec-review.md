# The code against its standards and libraries

**Problem.** Our tests mostly pair our code with our own idea of the other side. One report showed the cost: a 4 s push by
ffmpeg over SRT once gave one segment. So we read each edge against its source. Each fault was seen in a test before its fix, unless we say otherwise.
What we chose to leave is in [docs/standards.md](../../../docs/reference/standards.md).

| Code | Read against |
|---|---|
| `hls`, `playlist` | Quoted passages of RFC 8216 and its second edition: 3, 6.2.2, 6.2.5.2. The rest from memory |
| `mpegts`, the segmenter | ISO/IEC 13818-1 of 2000: 2.4.3, 2.4.4 and 2.7. ISO/IEC 13818-7 of 2004, on the ADTS header. tshark 4.0 and tsreport on our output |
| `ingest`, RTMP | RTMP 1.0 of 2012, FLV 10.1's video tag, Enhanced RTMP v2-2026-01-31-r2. The chunk code of ffmpeg, SRS, gortmplib and an older OBS |
| `ingest`, SRT | gosrt's listener, connection and receiver; libsrt's handshake codes, and its issues 2289 and 2760 |
| `raft` | Raft 3.7's `read_only.go`. Its storage contract from memory. Pebble 2.1.7's open, commit, flush and log replay; renameio 2.0.2 |
| `worker/engine` | ffmpeg 5.1, by experiment |

We did not have the text of a later 13818-1, which adds H.264 and HEVC, nor of ISO/IEC 14496-3 and 14496-15, which define the configuration
records. Real encoders stand in for those. We tried no hardware encoder, OBS or HE-AAC, and ran nothing for hours: wraps were reached by offsets.

## RTMP: the library's chunk reader had to go

| A valid peer | What happened |
|---|---|
| Sets a chunk size over 10 MiB, or uses a chunk stream over 63 | Refused |
| Sends a message without a header after its first (ffmpeg does when it can) | The timestamp stood still, where it should double |
| Aborts a message | Its length was forgotten, and our own bound never got the bytes back: 20 MiB of aborts ended a broadcast |
| Waits for an acknowledgement in the middle of a chunk | None came |
| Waits for the result of `releaseStream` or `FCPublish`, or for the stream's first event | None came |
| Sends an Enhanced RTMP modifier of 256 bytes or more | Misread |
| Has no track 0 | That kind of track was dropped in silence |
| Says goodbye in several messages | We closed after the first, and GStreamer exited with an error |

The first four are in the library's reader, which has no way to change them, so `rtmp/chunks.go` replaces it. That also let us take a peer that is not
valid: the older OBS does not repeat an extended timestamp in a message's later chunks. SRS guesses at each chunk. We guess once for
a connection, and count zeros as a repeat, since gortmplib sends those. Three alternating runs of `BenchmarkRTMP`, paced, on two cores of a busy machine
gave 501, 430 and 456 channels a core before, and 497, 491 and 357 after. That shows no difference.

## MPEG-TS: we had read only what ffmpeg writes

| A valid stream has | What happened |
|---|---|
| A table of several packets, or after another in its packet | "Not MPEG-TS" |
| Two programs on one map PID, a list of two sections, or a table for later | The wrong program |
| The empty map that marks a splice | The broadcast was stopped |
| A new map on the PID that the video had | The video ended |
| A PES header of two packets | The frame was lost |
| Audio without a timestamp, or in PES packets that never start with a frame | That audio was lost |
| Exactly 15 packets lost | They looked like a repeat, and two frames were joined |

Only the live reader changed. `Scan` and `Write` decide what a worker is convicted for, so all versions must agree on them.
A video frame without a timestamp is still not taken: with B-frames, its time can be had only by parsing the slices.

The fault that users would meet most was in neither table. ffmpeg encodes `5.1(side)` with channel configuration 0, and gives the layout
once. Cut anywhere later, ffprobe found 0 channels and decoded nothing, and we passed that on as sound. We could have put the layout in each frame,
but doubt that browsers would play it, which we did not try. We refuse it, and name the option that cures it.

### Other encoders

Each sent 6 s to `tombola dev` with the builtin engine. ffprobe counted video and audio frames in what was sent and in the playlist.

| Sender | Before | After |
|---|---|---|
| GStreamer 1.22 `rtmp2sink`: x264, OpenH264, chunks of 1 byte | All frames, but 2 of 3 exited with an error | All |
| The same, with the largest chunk size | None | All |
| `rtmpsink`, which is librtmp | All | All |
| `mpegtsmux` and `srtsink`: H.264, HEVC, constant rate, across the 33-bit wrap | All | All |
| The same with 36 audio tracks, whose map takes two packets | None | All |
| ffmpeg 9.0, Enhanced RTMP: two tracks of each kind; HEVC, also across 24, 31 and 32 bits | Not run | All |

On our output, tshark reports only the counters that restart with each segment. tsreport shows audio up to 17 ms behind the PCR.

## Pebble: nothing was lost, but a full disk could hang a start

| Found | Changed |
|---|---|
| `Open` waits for a flush, and retries a failed one at once and for ever. A node that stopped on a full disk, and was started again, spun in silence | We stop waiting at the first background error |
| If it cannot create its next log, Pebble panics and then unlocks a free mutex, which `recover` cannot catch | Its event hook reports the error, and does not return |
| Only the folder and its parent were synced. On Pebble's test file system, a new node three folders down came back empty | `Create` syncs all above |
| renameio does not sync the folder, so a backup or a key could vanish just after it was reported written | `durable.WriteFile`. This was read, not seen, and has no test |

A failure to write the manifest, or to close a log, still ends the process with a stack trace that names the cause.
We chose that over blocking in Pebble's logger, which could hang a shutdown.

A batch is all or nothing after a torn write, range deletes included: 21 power losses before a sync each gave the old log or the new.
Pebble tells damage from a torn tail only by a later 32 KiB block, so damage in the last block loses synced writes in silence.
A node asks its peers what it promised on every start, which covers that.

## Gaps in the test of all inputs, on two busy cores

The test runs every job twice, which is eight ffmpeg processes for a segment, and `ffmpeg -version` alone takes 72 ms. Pinned to two cores, the whole test passed
three times in three, in 148 to 171 s. Its longest sample passed beside 4 and 8 busy loops, and had a gap beside 16. By then the workers
cannot keep up with real time, and a gap is the promised answer. We changed neither the test nor the deadlines. On two cores, `make test` runs it alone.

## The lost end of an SRT stream had three causes

An encoder flushes its last frames in a burst and closes. To make that certain, ffmpeg copied 120 frames (193 KB) flat out
over loopback. Twenty ran at once on four cores, at the lowest priority.

| Socket buffer | `linger` | Whole | Frames in the others |
|---|---|---|---|
| Linux's default, 208 KiB | 2 or 5 s | 9 of 20 | 61 to 88, and the playlist stayed open |
| 4 MiB | None | 3 of 10 | 0 to 58 |
| 4 MiB | 5 s | 10 of 10 | |

1. **libsrt drops what it has not sent when it closes**, unless told to linger. Our ffmpeg test had the option, and the URL that
   we print did not. It does now. In real time, with x264 on 16 threads, 4 of 6 runs lost 2 to 18 frames without it, and none of 6 with it.
2. **gosrt leaves the socket's buffer at the default.** The kernel counted 987 drops in the first row and none in the others. A loss
   shows only when a later packet comes, so the last ones were never asked for again. We had taken linger for the whole cure, until its new test failed.
3. **We waited one latency for the buffer to play out**, but gosrt times packets by the sender's clock and never corrects for drift.
   With that clock 2 s ahead, 97 of 120 frames arrived. We now wait until the buffer is empty. Two earlier tests, one of a slow handshake
   and one of a clock 1 s ahead, showed no loss. A lingering ffmpeg takes about a second to close, which probably hid it.

Either of the first two can leave one segment of two. We cannot say which did in the report.

## Other mismatches

| Found | Changed |
|---|---|
| x264 took its frame rate from ffmpeg's guess, which trusts the source's headers. A 30 fps source that claimed 5 came out at level 2.2 for 3.0, and 15% larger. A last segment of one frame, in HEVC without timing, came out at level 6.2, which would reach `CODECS` | x264 is told the rate. The self-test's hash is the same |
| A live playlist must keep three target durations, and ours kept three segments: 5.9 s, with a window of 8 s and segments of 1,967 ms | It counts time |
| MPEG-TS allows a packet twice. A repeat of a frame's first packet made an extra frame | It is dropped if counter and payload are equal |
| RTMP's aggregate messages were skipped in silence | They are taken apart |
| The manual gave SRT's refusals as 2000 plus the HTTP status. That is the number on the wire, and libsrt takes 1000 off | The manual |

## Suspected, and sound

- All of a term's read barriers share one context. Raft 3.7 queues reads by position, so none is dropped or confirmed early.
  The library's comment still suggests unique contexts: check this at each upgrade.
- Raft's replies to appends and votes wait for the synced batch. A snapshot's file and folder are synced before the batch that names it.
- gosrt follows the wrap of SRT's own timestamps, which comes every 72 minutes. We read that, and did not run it.
- A snapshot is always reported as sent. If it was lost, the next append is refused and Raft sends another.
- Full-range video, of 8 or 10 bits, comes out in limited range and is labelled so.
- `_HLS_msn` is ignored once the playlist has ended, gets 400 when more than two ahead, and 503 after three target durations.

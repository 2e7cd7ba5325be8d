# Reading RTMP near its floor

**The problem.** Over RTMP a gateway spent about twice what a bare relay does (an earlier trial, not repeated: 18 to 20 ms a segment against 8 to 11). In a profile of `full-bitrate-rtmp` with 60 channels, the goroutines that read
RTMP took 30% of a gateway's CPU, and the scheduler's sleeping and waking another 10%. Each segment was allocated four times, and its 154 messages each woke the process.

**The floor.** The kernel copies a segment once, and it must be copied once more into packets. Workers get about ten chunks, so ten wakings and one allocation would do.

## Each change by itself

`BenchmarkRTMP`: 100 connections at 5 Mbit/s, each message at its own time, from the socket to the trailer. The builds ran side by side, twice, on a loaded virtual machine where a waking is dear.

| Each adds to the one before | CPU for a segment, ms | Allocated, MB | Sleeps |
|---|---|---|---|
| Before | 14.4; 12.5 | 7.1 | 118 |
| Frames are recycled, and packets are written straight into the segment | 13.6; 11.7 | 4.6 | 115 |
| Messages share a buffer, and gather in the kernel until a chunk is due | 9.3; 7.9 | 2.4 | 110 |
| All connections' waits end on one grid of 25 ms, and the end is judged by decoding times | 7.1; 6.0 | 2.4 | 65 |

Freeing the GOP before as soon as a segment has left halves the frames that a channel holds, from about two GOPs to one. It was not timed.

In the lab, those goroutines went from 30% of a gateway's profile to 15%, of which a third is the kernel's own read. What is left above the floor is two copies, 1.5% between them.
On quiet machines of 8 cores, the gateways of `full-bitrate-rtmp` took 1.01, 1.16 and 1.09 cores against the last release's 1.19, 1.25 and 1.26, with median waits of 76, 90 and 76 ms against 78, 82 and 78. That includes every other change since.

Forty `ffmpeg -re` senders of 3.9 Mbit/s, with one rendition passed through and no viewers, cost all gateways of `tombola dev` 25.2, 24.6 and 22.9 ms a segment. They cost MediaMTX 1.17.1 35.6, 33.4 and 33.3, packaging HLS, and the last release 34.1, 30.2 and 35.0.
The three took turns on 8 cores. That is 0.71 of MediaMTX, down from 0.97, and the target was 0.6. The gateways also send each source to a worker, take it back and keep a second copy, over TLS. Ingest is now a seventh of their profile, so the rest must come from there.

Gathering uses `SO_RCVLOWAT` and a read deadline, and not a sleep. A backlog then ends the wait by itself, no encoder is slowed, and it works beneath TLS. The kernel's 256 KiB are charged to the budget.

## What went wrong

- **Gathering first cost 15 to 20 ms of median wait**, which no CPU benchmark showed. The last 120 ms were read at once, but chunks are due relative to the one before, so their ends had moved and the last was larger.
  The benchmark now follows each segment as a worker at four times real time would, and reports the work that is left at the trailer: 25 ms when every message is read at once, and 41 with gathering.
  Sending on each picture of the last 90 ms by itself made it 25 again, for 3% more CPU.
- **The first benchmark had its senders in the same process.** They kept the scheduler awake, and it reported 16.8 ms where a second process gives 12.4.
- **A search for start codes by whole words** (`h26x.Watch`) ran at 3.4 to 4.0 GB/s, against 3.2 to 4.0 for `bytes.IndexByte` on each packet. It was taken out. Reading each source once, and not again at its trailer, halves that cost.
- **Rendering playlists** was already done once for each change and rung, and takes about 4 µs. A faster layout for dates changed nothing that the benchmark could show.

## Ending a segment at its own last picture

With audio, the trailer waits until the next picture begins, which is 33 ms at 30 frames a second and the largest single stage of the usual wait. It can be skipped if a stream that ends just at a cut gets one more segment, which shows its last picture again with the last of the audio.
That was built, as the default and as a setting, and taken out again. The setting is in the history.

| Median wait, ms | Waiting for the next picture | Not waiting |
|---|---|---|
| Simulated workers, three runs | 97, 91, 100 | 76, 65, 67 |
| Real ffmpeg, one 720p30 channel of 12 segments, three pairs | 229, 219, 229 | 214, 201, 239 |

A real worker is still busy during most of that frame's time, so half of the gain or more is not there. In exchange, every file of whole segments would come out one frame longer. It is worth trying again once a worker is done within a frame of its input.

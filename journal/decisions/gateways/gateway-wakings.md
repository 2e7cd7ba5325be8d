# What is left between a gateway and a bare relay

**The problem.** A gateway took 1.4 to 2.2 times the CPU of a relay that has the same traffic and cryptography and makes no decisions, and 0.64 to 0.8 of MediaMTX's for the same RTMP senders. The target was 0.6.

I do not know whether an earlier figure of 0.71 counted the segments that were listed. When I repeated that trial, a development network refused half of its 40 senders and seemed to take 0.6, which was 1.2 for each segment that it took.
Every figure here is checked against the count.

## Where it goes

`perf`, with kernel stacks, on an AMD EPYC virtual machine. Each cell is a share of the gateways' CPU.

| | 8 KiB, 300 channels each | 1.5 MB over RTMP, 80 on one | 1 MB over RTMP, 40 on one of three |
|---|---|---|---|
| Sleeping and waking threads | 12 | 11 | **30** |
| Reading and writing sockets | 17 | 19 | 15 |
| Copying and clearing | 3 | 13 | 9 |
| Allocating, collecting and page faults | 9 | 11 | 7 |
| AES, hashes and signatures | 12 | 14 | 11 |
| All other Go | 43 | 30 | 27 |

The last row has no peak: its largest function has 2%. Much of it is the first touch of code and data after a waking, since a gateway that is a third busy has cold caches each time.
An idle gateway woke 900 times a second, for a dozen timers that each kept their own time.

## Each change by itself

Two gateways carry equal loads in one run, each with its own build, and then swap places. Equal builds differ by about 1%. The load is 40 RTMP channels of 6 Mbit/s each, on 8 cores.

| Change | CPU | Kept |
|---|---|---|
| The parts of an output come from a pool, and are joined into memory that is not cleared first | −1.8%, −1.5% | Yes |
| Timers fall on one grid of 50 ms, and the scheduler ticks at that pace while it has no segment | −2.1%, −2.6%. An idle gateway wakes 300 times a second | Yes |
| One thread, not two, while that is enough | −8.1%, −7.6%; pushed, −13% between two runs. The median and p99 stayed | Yes |
| The heap grows by 9% between collections, not 15% | +3.9% on two threads each; +10% and +12% where that took the gateway past one thread. 2.3 MB a channel less | No |
| Two chunks in a segment's first half, not four | −0.5%; at 8 KiB, −2.5% between two runs | No |
| A search for start codes by whole words, a packet at a time | Nothing above the noise of its benchmark, for the second time | No |

**Fewer chunks** was my first guess, since messages are half of a small segment's cost. It should have saved 11 of 111 reads and writes, and saved 5, probably because a worker that has no progress to report sends heartbeats.
In one run of `narrow-gateways` it had 6 gaps, against none. That is too little gain for any risk.

**One thread** had been rejected because every message would wait for the collector. But a light gateway has few pointers to scan, and on two threads each hand-over from reader to scheduler to writer wakes the other.

**One buffer type with an owner and a release** went only as far as the pool, which frames and parts share. A source and an output are also held by a link's queue, a dispute, evidence and an upload's reply.
One that was freed early would be signed or listed as another channel's bytes. Clearing and collecting all media is about 6% of the CPU, and only the second copy, a third of that, has a single owner.

The pool costs about 1 MB a channel, since what waits in it is live. Three small savings of allocation in the segmenter and the scanner were not timed by themselves.

## In all

Three runs of each build, side by side on 8 cores each of one machine, with the relay beside the gateways on the same cores. They include every other change made between the two builds.

| ms a segment, and over the relay | Before | After | Target |
|---|---|---|---|
| RTMP, 50 channels of 6 Mbit/s on each of two gateways | 15.8, 16.7, 18.3: 1.43 to 1.45 × | 14.4, 14.7, 17.1: 1.31 to 1.34 × | |
| Pushed, 70 of 1.5 MB each | 17.1, 16.5, 15.9: 1.60 to 1.77 × | 16.9, 15.9, 15.3: 1.59 to 1.72 × | 1.3, missed |
| Pushed, 300 of 8 KiB each, with viewers | 5.5, 4.3, 4.9: 2.16 to 2.25 × | 5.8, 4.4, 4.9: 2.20 to 2.43 × | 1.6, missed |
| 40 `ffmpeg -re` senders of 3.9 Mbit/s, all three gateways of `tombola dev`, over MediaMTX | 18.5, 16.1, 16.0: 0.64 to 0.68 × | 14.5, 12.9, 12.7: 0.51 to 0.53 × | 0.6 |
| Peak MB a channel: RTMP; pushed | 45.1; 42.2 | 46.1; 42.2 | 42, missed |
| Median wait over RTMP, ms | 74, 72, 75 | 73, 78, 75 | |

So the gains are a light gateway's. One that needs two threads, and is never idle for long, gained nothing: what it has over the relay is `net/http` for about nine requests a segment, the scheduler,
three hand-overs a chunk, and the collector. None of those is over a sixth of it. In the first RTMP run of each build the channels fell unevenly, so its figure is the mean of the two gateways, and its memory is left out.

Two mistakes cost me runs. A build with cgo cannot set the timers' slack, so time only builds without it. And the heap grows for 20 s after the store is full: measured then, page faults were 7 to 11% of the CPU, and afterwards nearly none.
So the first table's row for faults is too high.

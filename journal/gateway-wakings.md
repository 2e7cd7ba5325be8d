# What is left between a gateway and a bare relay

**The problem.** A gateway took twice the CPU of a relay that has the same traffic and cryptography and makes no decisions, and 0.8 of MediaMTX's for the same RTMP senders. The target was 0.6.

An earlier figure of 0.71 had not counted the segments that were listed. When I repeated that trial, a development network refused half of its 40 senders and seemed to take 0.6, which was 1.2 for each segment that it took.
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
| Two chunks in a segment's first half, not four | −0.5%; at 8 KiB, −2.5% between two runs | No |
| A search for start codes by whole words, a packet at a time | Nothing above the noise of its benchmark, for the second time | No |

**Fewer chunks** was my first guess, since messages are half of a small segment's cost. It should have saved 11 of 111 reads and writes, and saved 5, probably because a worker that has no progress to report sends heartbeats.
In one run of `narrow-gateways` it had 6 gaps, against none. That is too little gain for any risk.

**One thread** had been rejected because every message would wait for the collector. But a light gateway has few pointers to scan, and on two threads each hand-over from reader to scheduler to writer wakes the other.

**One buffer type with an owner and a release** went only as far as the pool, which frames and parts share. A source and an output are also held by a link's queue, a dispute, evidence and an upload's reply.
One that was freed early would be signed or listed as another channel's bytes. Clearing, collecting and faulting all media is 8% of the CPU, and only the second copy, a third of that, has a single owner.

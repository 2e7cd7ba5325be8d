# Gateway CPU and memory

Replaced in part by [gateway-memory](gateway-memory.md).

## The problem

The baseline met the waits, but its ten gateways took 8.7 cores and 616 MB each, against 7 and 400. The profile was flat: system calls
18%, the scheduler 19%, signatures 17%, allocation and collection 9%, and most of the rest in `net/http`.

Each gateway uses under a core and wakes for every message. In a virtual machine, waking an idle core is dear and its caches are cold: a
signature check that takes 27 µs in a loop took 55 µs in place. So the cost follows the number of wake-ups, and what else the machine does.

## What was tried

Single runs of `kestrel`, 20 to 40 s, in this order. The machine had other work, so read a difference under half a core as noise.

| Change | Gateway cores | Kept |
|---|---|---|
| The baseline | 8.7 | |
| A lone frame is written by its sender, not a goroutine; collect at 25% growth | 9.6 | Yes, for memory: 394 MB |
| Pulses after 140 ms, not 100; `GOMAXPROCS=2` | 8.0 | Yes |
| `GOMAXPROCS=1` | 6.6, with a median of 556 ms | No |
| curve25519-voi; two gateways for each worker; four playlist groups; ledger batches of 4 ms; `GOMAXPROCS=3` | 8.9 | Yes, but for the last |
| The same with `GOMAXPROCS=2` | 7.8 | Yes |
| 1 ms of timer slack, with all 32 cores | 9.0 | |
| 1 ms of timer slack, with `GOMAXPROCS=2` | 7.2 | Yes |
| The tick skips segments with nothing due | 7.0 | Yes |

- **My wrong guess** was that writing inline and faster signatures would do most of it. Neither showed above the noise. The number of idle
  cores that the runtime may wake mattered more than any change to the code.
- **Timer slack** was the surprise. The machine made 750,000 context switches a second, many of them the Go runtime's monitor sleeping
  20 µs at a time in each of 800 processes. With 1 ms of slack it made 500,000, workers went from 8.6 cores to 6.6, and idle time from 15% to 47%.
- **curve25519-voi** signs in 11 µs and verifies in 28, against 20 and 44. Its last commit is from 2023, which is why it was at first left out.
  It runs under the standard library's validity rule, and a test holds the two equal on odd signatures, so going back is a change of one file.
- **Not built:** one signature for a segment's four tickets.

## A second pass

Ten gateways then took 6.3 cores, but 8.2 on a slower machine and 9.0 without `GOMAXPROCS=2`. The machine was shared, so each option below ran
beside its control: `kestrel` cut to two gateways on six cores, the same load on each, and a different build on each. Two equal builds
differed by 0.1% and 0.6%. One run each unless more are shown.

| Change | Cores, before → after | Kept |
|---|---|---|
| `GOMAXPROCS` 2 → 1 | 0.516 → 0.453 | Yes, set by load |
| The same, and a nap of 1 ms when idle, to batch wake-ups | 0.530 → 0.447, and 8 ms more on the median wait | No |
| HLS requests outside `net/http` | 0.508 → 0.460; 0.513 → 0.461; 0.657 → 0.665 with `perf` on the second | Yes |
| Huge pages for the whole heap | 0.473 → 0.466 | No |
| Profile-guided optimisation | 0.482 → 0.488 | No |
| A cache of unpacked public keys | 0.465 → 0.473 | No |
| Collect at 35% growth, not 25% | Marking fell from 5.6% of the profile to 4.2% | Yes |
| **`71b815b` with `GOMAXPROCS=2` → all that was kept, allowed 32** | **0.578 → 0.454; 0.578 → 0.455; 0.528 → 0.417** | |

The last row includes the raw socket calls of `internal/transport/tcp`, and the new cost of lodging tickets. Its memory went from 317–320 MB to 283–284.
That is 21% less CPU, where the aim was a quarter. What is left is mostly writes to sockets and signatures, about 17% each.

**Cores by load** (`internal/gateway/cores`). Every 100 ms the gateway doubles its cores if they are 90% busy, and after 3 s without that it takes as few as
leave them 60% busy. Allowed 32, it cost 0.430 cores against 0.425 when allowed 2. One core had been rejected above for its median of 556 ms, but the
gateway then needed two thirds of it. Now a probe saw a p99 of 15 ms on one core and 19 ms on two. The price: a container's CPU limit is read only at the start.

**HLS requests** (`fastget`, since deleted). For each blocked reload `net/http` holds a second goroutine, which watches for the client leaving, and 10 KB of buffers.
Without them a gateway took 212 MB in place of 264, part of which was then spent on collecting less often. fasthttp was read and not tried: it keeps its
read buffer, which is also its limit on headers, if bodies are streamed, and ingest must stream them. So the parser is still the standard library's, and any request but
a plain GET goes back to `net/http` unread. A test holds the two to the same answers. The price: a reload whose viewer has left waits out its 6 s.

**Whole `kestrel`**, 30 s, on the slower machine, alternately. The gain is half as large there, and the target of 7 cores is still missed.

| Commit | Cores waited for their host | Gateway cores | MB | Incomplete | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|---|
| `71b815b` | 22 s | 8.10 | 372 | 0 | 449 | 646 | 988 |
| `8f74892` | 57 s | 11.63 | 509 | 56,264 | ∞ | ∞ | ∞ |
| `71b815b` | 4 s | 8.12 | 367 | 0 | 433 | 567 | 927 |
| `8f74892` | 2 s | 7.30 | 334 | 0 | 431 | 627 | 922 |
| `71b815b` | 11 s | 8.23 | 368 | 0 | 437 | 602 | 950 |
| `8f74892` | 3 s | 7.37 | 332 | 0 | 425 | 564 | 908 |

In the fourth run a stalled worker kept a job for 337 ms, against a limit of 300. **The collapse in the second is not explained.** Its host was the busiest, and
older commits also collapsed on a busy host. To look for a cause, the small `kestrel` was held to four cores, with 16 busy loops on them for 3 s:

| Build | Incomplete | Gaps |
|---|---|---|
| `71b815b` | 4,463; 7,152 | 1; 646 |
| `8f74892` | 3,628, and two P9 findings for fetches that timed out | 2,218 |
| The same, never under two cores | 3,784 | 5 |
| The same, with HLS left in `net/http` | 4,890 | 584 |
| The same, with two cores whenever it is late | 1,441 | 417 |

Those runs are too noisy to rank. But they led to a flaw: a late gateway doubled its cores only if they were 35% busy, so one that others starved could stay on
one thread, and a busy one could add threads to a crowded machine. Now lateness gives it two cores and no more. After that change, on a busier machine,
the small `kestrel` measured 0.718 → 0.630 and 0.634 → 0.529 cores. The whole scenario was not run again.

**My wrong guess** was the nap. It cut context switches from 5,800 a second to 1,000, and saved little more than one core alone, which makes 3,400.

## Memory

Half of the 250 MB that is live is renditions, held for the window and then for the time that HLS asks of removed segments. The rest is mostly
2,900 connections. The collector doubled that. At 25% growth it costs about 9% of the CPU in place of 2%.

## Full bitrate

The first figure was 1.52 times the floor. The hash library started goroutines for each large input, and waking them cost more than
the hashing, so it is now fed 48 KB at a time. With fewer wasted sources and two cores for each gateway it was 1.16. That run also had a warm-up
long enough for memory to fill; before, page faults for a growing heap were being counted.

It is not below the floor. The bytes that could go are the second copy, 2.8 of 8.6 MB, if a worker sent its output to both gateways. Not built.

**One core was a mistake.** Whole `kestrel` for 30 s, one run each: on one core when the load allowed, gateways took 6.4 cores and the p99 from the last reply to
the listing was 53 ms (335 ms in a longer run on a busier host). Never under two, they took 6.1 cores and it was 17 ms. At this load they kept
moving between one and two anyway, so nothing was saved. Two is now the least.

## Collecting less often

With streaming, a gateway of 600 channels has 8,400 goroutines. At 35% growth it collected once a second, for 100 ms, and the collector's assists took both of its cores meanwhile.
A fifth of `kestrel`, one run each:

| Growth | Fewest cores | Gateways' cores | Largest, MB | p99 from result to listing, ms |
|---|---|---|---|---|
| 35% | 2 | 1.81 | 567 | 56 |
| **100%, the runtime's own** | **2** | **1.56** | **786** | **21** |
| 35% | 4 | 1.93 | 573 | 32 |
| 100% | 4 | 1.75 | 755 | 10 |

`memory_mb` bounds the heap in any case. `kestrel`'s target for a gateway's memory went from 400 MB to 1,200 with this. It had been missed since the lab's outputs took their real share of
a source's size: whole segments needed 600.

In simulated workers, the runtime's monitor thread was woken by every message. Letting that one thread sleep 50 ms late took 160 workers from 57,000 context switches a second to about 28,000,
and a tenth off their CPU. That is the lab's own cost, and real workers are left alone.

## The path's own share, at 8 KiB

The pipeline, the push handler and the playlist link take about a quarter of a gateway's CPU in `base`. Of the whole, three signatures are 4%, reading eight chunks 3.6%, writes to the ledger 2.7%, and two signs of life 2%. Nothing else reaches 2%.

| Tried | Result |
|---|---|
| Keeping 400 public keys decompressed, with the library's cache | 36 to 43 µs a check without, 34 to 45 with, three runs in turn. Not kept |
| Calling the sender from the goroutine that takes the position, with no timer until the segment's end | One hand-over and one channel fewer for each segment. Too small to measure; kept because it is simpler |
| No renewals of a lease, and doubt judged by arrival | Further commands fell from 17% of segments to 5%, in one run each on different machines |

In the first second of a takeover, a survivor's collector took 22% of its CPU, and copying segments again about 15%.

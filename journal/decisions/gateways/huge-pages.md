# A gateway's memory goes into huge pages

**The problem.** A gateway under `kestrel` takes over 4 ms for a segment of 8 KiB, and its profile is flat. A lookup in a map of twenty entries took about 400 ns, and an allocation 550.
Its heap is about 1 GB, and each message touches a few lines of it that have not been used for a quarter of a second. That pointed at misses, of the caches and of the table of pages.

Huge pages had been tried twice, and dropped: [1.5% at 8 KiB](gateway-cpu.md), when a gateway had a third of today's memory, and [5% with a worse tail](full-bitrate.md) at real sizes.

## Measured

All of `kestrel` on 32 quiet cores of a virtual AMD EPYC, three runs. One gateway of the ten had huge pages, two had no change, and they changed places between runs. That trial collapsed all of the heap every 2 s.

| | ms of CPU for a segment | Mean wait by the gateway's clock, ms | MB |
|---|---|---|---|
| Small pages | 4.73, 4.79, 4.63 | 68, 62, 59 | 1,102, 1,107, 1,098 |
| Huge pages | 4.35, 4.09, 4.28 | 66, 61, 60 | 1,112, 1,112, 1,148 |

That is 10% less. It is a gain only where the kernel gives huge pages on request. A machine that is set to `always` had them before.

## How to ask

| Option | Verdict |
|---|---|
| Tell operators to set `always` | Nothing to build, but it is a setting for the whole machine, which a container cannot change |
| `MADV_HUGEPAGE` on the heap | Not built. Go maps each new piece afresh, which clears the flag. And a page fault may then wait for the kernel to compact memory |
| `MADV_COLLAPSE` on all of it | The trial. It fills the holes that the runtime has given back, so the process could pass `memory_mb` |
| **`MADV_COLLAPSE` where `mincore` shows seven eighths in use, every 3 s** | Chosen. It covered 84% of a gateway's memory, and its peak was 491 MB beside 485 |

The last needs Linux 6.1. An older kernel refuses it, and nothing changes.

## What it costs

A huge page that the host has not backed yet takes several ms to make. So while the heap grows, this takes 4% of a gateway's CPU at 8 KiB and 14% at real sizes, and later 1 to 2%.
It is therefore held to a tenth of a core. Of a gateway of 1.2 GB, 72% was then covered after 70 s. The runs of all of `kestrel` came before that limit.
At real sizes, 85 s after the start, a gateway took 3.4 and 5.2% less in all than one beside it.

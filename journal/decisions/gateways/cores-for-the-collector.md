# Each garbage collection gets more cores

## The problem

`half-kestrel`'s p99 was 96 to 119 ms, where [a model of the scheduler alone](../scheduling/slowest-segments.md) gives 65. Near p99, 30 to 70 ms were in the gateway, against 9 at the median.

`GODEBUG=gctrace=1` showed why. A gateway of 600 channels marks for 140 to 190 ms every 7 s, which is 2% of the time. Half of that work was done by the goroutines that carry messages.
The governor gave it three cores for a load of 1.4, and marking needs 1.7 more.

Starting sooner does not spare those goroutines: on a machine with no idle cores, forced collections still left them half of the work. Our reading is that Go has each goroutine that allocates do a fixed least amount of marking, and a gateway has 8,400.

## Options

| Option | Verdict |
|---|---|
| More cores all the time | [Measured before](gateway-cpu.md): it halves this delay, for 7 to 12% more CPU |
| Collect less often | A gateway is already at its target for memory |
| Add cores when a collection is seen | That was the old behaviour, by accident. `GOMAXPROCS` waits for the marking to end, so the cores came just after it, and stayed for 3 s |
| **The governor starts each collection, on twice the cores** | Chosen. It ignores the samples that overlap it |

## What it gains

`half-kestrel` for 30 s on 32 quiet cores, three runs each, in turn. The changed build also had a trial of longer pauses on workers, which these stages do not include.

| | Before | After |
|---|---|---|
| Marking, ms | 138 to 188 | 68 to 101 |
| Of its CPU, done by goroutines that allocate, ms | 88 to 185 | 20 to 34 |
| p99 until a segment is dispatched, ms | 64; 29; 29 | 11; 11; 10 |
| p99 from the last result to the listing, ms | 64; 37; 37 | 14; 14; 13 |
| Gateways' cores | 8.0; 7.1; 6.7 | 7.2; 6.9; 6.7 |

The 0.15 of a core that the plan kept for the collector was removed afterwards, and is not in that table.

## What failed

The first version started at 90% of the heap's allowed growth. The runtime, whose count runs ahead of the published one, was always first, and ours then ran right behind it: p99 went from 102 to 144 ms.
It now starts at 80%, and skips its own if the runtime's has just ended.

At real sizes it cost 8% of the CPU: 18.6 and 18.9 ms a segment against 17.2 and 17.5, with 25 channels of 6 Mbit/s. That heap is collected every 1.5 s, and has almost nothing to mark.
So a heap with under 32 MB to scan is now left to the runtime. That was not timed again.

On four cores that the whole lab shared, the change gained nothing. It needs idle cores, and does nothing in a process that already uses all that it may.

# Segments that were kept for late results lay outside `memory_mb`

**Found by** a model's reading of [the handing in of results](../payments/silent-worker-loses-pay.md). It was not shown on real processes.

**How it would show.** A gateway loses many workers' links while they have segments' ends. It keeps those segments for 2 minutes, so that it can check what they hand in. That was up to 128 MiB of sources, and about as much again of outputs, on a gateway that may have 128 MB in all.

**Cause.** The limit was a constant, and counted only sources.

**Fix.** Each such segment counts, with its outputs, in the gateway's budget for media. They may have a quarter of it, which is the part that channels cannot reserve. The oldest are forgotten first.

**Test.** `TestSegmentsThatAreKeptForRecallsAreCountedWithTheirOutputs`, in the scheduler.

**Cost.** That quarter is 5/64 of `memory_mb`, up to 4096, and 1/16 of the rest. So a gateway with under about 3,000 remembers fewer segments than before, and a larger one more. While they are kept, new channels have less room.

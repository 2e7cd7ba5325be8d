# Viewers who waited for CPU took a gateway to twice its memory

Found by a model-run attempt to break [the fix that lets viewers wait](fetches-fail-in-a-starved-restart.md). The code before that fix had it too.

**How it showed.** 1,000 prompt viewers of twelve channels came to a gateway with one core and a `memory_mb` of 256. It peaked at 520 to 540 MiB, and nine fetches in ten were closed with no answer.

**Cause.** A request borrowed its segment from the store, and then waited for its turn. The store took it for a viewer who does not read, cut it off, and stopped counting the bytes. But the request kept them until its turn, which then went to a write that failed.

**Fix.** A request waits first, with the size that the playlist has, and borrows in its turn. In one run all 10,622 fetches got 200, the slowest in 3.5 s, and the peak was 290 MiB.

**Test.** `TestAViewerHoldsNoBytesWhileItWaitsForItsTurn`, in `internal/gateway/hls`.

**Cost.** On a busy gateway a fetch from a holder no longer overlaps the wait. A cache that is too small for its viewers still fetches a segment many times: 9.9 GB in that run.

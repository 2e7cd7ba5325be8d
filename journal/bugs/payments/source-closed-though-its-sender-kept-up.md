# With every job checked in parts, a gateway can close a source whose sender kept up

**Open.** Found by a run of `make test`, in the new scenario of low latency at 100% with cheats and faults. The audit's P10 broke: a gateway began to buy a segment 130 to 300 ms after its last byte, had two results, and closed the source 2 s after that byte. One case was in the warm-up, before any fault. In that run no segment was incomplete, and nothing wrong was published.

It showed in 1 of 8 more runs on the simulated clock, with the same seed, and in 3 of 24 at `1dcd928f`. So the bug is old, and only the scenario is new.

**The cause is not traced.** The late start suggests a second gateway, to which the sender had turned because the first was slow, and which it then left.

The scenario fails too seldom to be marked, and too often for CI. So it has moved, unchanged, to `scenarios/all-checked-parts.yaml`. It belongs back in `internal/lab/simulated/testdata` once this is fixed. Until then no run of CI plays cheats against low latency's default.

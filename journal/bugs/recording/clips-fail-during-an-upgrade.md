# Clips failed during an upgrade in random order

Not traced.

**How it showed.** A network of `6ed46092` with four channels on air was upgraded to `54671024` node by node, in a random order. It went back, was upgraded again, and was finalized.
A clip was asked for at each of 26 steps. Three of those requests failed with "no recorder answered", and some steps took about 20 s where most took 5. No segment was lost, and there was no gap.

**Control.** One run that only restarted `6ed46092`, in another order, had no failure. So it is not known whether the upgrade or the order was the cause.

An earlier run, before `54671024`, had 29 gaps in a recording. That was [another bug](deleted-clip-took-live-segments.md), which is fixed.

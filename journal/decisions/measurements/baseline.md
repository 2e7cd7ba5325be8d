# The baseline

Replaced by [baseline-whole-segments](baseline-whole-segments.md).

**`c761701`** is the first commit that did the whole job and could be measured: real video in by RTMP, four paid and checked
renditions out, and `tombola-lab run` with `smoke` and `kestrel`. It already had routing by prediction, hedges and signs of
life, because those were designed in from the start. It had no audit.

`smoke` passed, at a median of 412 ms against a floor of 398. `kestrel` on 32 cores that had other work:

| Run | Incomplete | p50 | p99 | p99.9 | Gateway cores | Gateway memory |
|---|---|---|---|---|---|---|
| 50 s, beside builds and tests | 148,414 of 150,000 | ∞ | ∞ | ∞ | 8.2 | 754 MB |
| 40 s, with priority over them | 0 of 120,000 | 424 ms | 539 ms | 935 ms | 8.7 | 616 MB |

So the tail was there on the first day, when the machine had room. What the baseline lacked was any margin: it used about 24 of
32 cores, and once behind it never caught up. The work that followed was mostly [CPU](../gateways/gateway-cpu.md) and
[recovery](../overload/falling-behind.md). [The figures](whole-segment-figures.md) have it timed alternately with a later commit.

Its `kestrel` is not quite today's. That has since put workers' disks in memory, and set two gateways
for each worker and four playlist groups. The offered load, the service times and the faults are the same.

The streaming design is measured against [a second baseline](baseline-whole-segments.md), with real video and sweeps.

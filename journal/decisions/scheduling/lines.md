# Placing work by what a line delivers

Replaced in part by [lanes](lanes.md).

## The problem

Credit is in CPU, and independent operators have fast CPUs behind narrow or lossy lines. In `home-uplinks`, reruns went to lines that needed a second to send them.
At 80 ms and 1% loss, `lossy-lines` lost 76 and 99 of 420 segments and paid four to five times the price, and the gateway blamed CPU.

## Loss

CUBIC carries about 1.22 × 1,448 bytes ÷ (80 ms × √0.01), or 1.8 Mbit/s, and a ladder needs 6 each way.

| Option | Outcome |
|---|---|
| **BBR on both ends of a worker's link** | No incomplete segment in two runs, a pay ratio of 1.08, and a median wait of 320 ms. p99 is still 2.3 s, and most of that is reruns |
| Several connections | Not built. It takes four for each ladder, and a worker holds a dozen ladders. Cancels, results and "read up to here" all rest on one ordered stream |

A default Linux does not let an unprivileged process choose BBR, so each end warns once, and says what to set. The lab's machines allow it.
[An earlier trial](full-links.md) found that BBR drops twice as many packets on a full link. That cost stays.

## Rate

The worker's window lowers its credit once a line has backed up, which is after the harm. The gateway now times every payload of 16 KiB or more, from its head to its last byte.
A worker writes each at once, so that is the line's rate with no backlog and no probe, and a worker can only look faster by being so. A late reader errs toward fast, which is the old behaviour.

The rate enters the score twice: as the share of the line that the worker's tasks would take, and as the pace of an attempt that must catch up. It never refuses work, so it is no third judge of a full link.

| `home-uplinks` | p99, ms | p99.9 |
|---|---|---|
| Before, three runs | 651, 752, 790 | 1,210, 1,790, 2,110 |
| By rate, five runs | 536, 619, 767, 798, 835 | 1,210, 1,240, 1,250, 1,280, 1,780 |
| With the line's share squared, so that it counts only when nearly full; four runs, dropped | 721, 730, 959, 985 | 1,500, 1,820, 2,210, 2,840 |

So the rate helps p99.9 and not p99, and the targets of 600 and 1,200 ms are missed. What is left is mostly fibre workers whose CPU is full of hard channels, and checks on slow lines.
One more run, on a host whose shaper ran 73 ms late, had downlinks 4 s behind, and 26 incomplete segments.

## Naming it

The kernel counts packets that were sent again, and those that came after a hole. When most workers' links have over 1% of those, a gap's cause names the lines, or the gateway's own link.

# What the reshaping and the fixes of version 8 cost

**The question.** The segment's state, the sender, the view of health and the money machine were all reshaped at once, and takedowns, zones and
archives gained work. Is the reference load slower for it?

**Method.** `half-kestrel` on an otherwise idle virtual machine of 32 cores, with `6ed46092` and `abf90d4e` in turn, each under its own lab.
Every run had 90,000 segments, none incomplete, and a clean audit. *Held back* is the time for which the machine's cores waited for the host's.

| Run | Build | Held back, s | Wait in ms: p50 | p99 | p99.9 | Gateways' cores | Ledger's | Workers' | Audience's | A gateway's MB |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `6ed46092` | 93 | 40.5 | 214.4 | 374 | 7.28 | 2.31 | 4.20 | 2.43 | 1,142 |
| 2 | `abf90d4e` | 133 | 39.5 | 87.6 | 169 | 7.17 | 2.39 | 4.45 | 2.50 | 1,134 |
| 3 | `6ed46092` | 27 | 37.4 | 80.0 | 167 | 6.70 | 2.23 | 4.16 | 2.32 | 1,127 |
| 4 | `abf90d4e` | 85 | 38.5 | 86.6 | 225 | 7.04 | 2.34 | 4.32 | 2.45 | 1,135 |
| 5 | `6ed46092` | 1 | 37.5 | 79.4 | 140 | 5.78 | 2.02 | 3.79 | 2.16 | 1,132 |
| 6 | `abf90d4e` | 3 | 37.7 | 83.9 | 174 | 6.29 | 2.18 | 3.99 | 2.26 | 1,132 |

**The answer is not clear.** The new build's medians lie inside the old one's range, but the host's interference set that range. In the one quiet pair
the new build is behind: by 4 ms at p99, 34 ms at p99.9, and 9% in the gateways' CPU. The workers and the audience, whose code hardly changed, also took 5% more
there, so about half of that may be the machine. It needs more quiet pairs, and a profile if the gap stays.

Memory is the same at this size, though [`smoke` shows 7 to 12% more](../gateways/a-segments-life.md).
The new build failed 1, 10 and 0 of 318,000 requests of viewers, and the old 0, 1 and 1. The ten were not traced.

**Size.** `internal/` has 151,216 lines without tests, against 144,465. The mechanisms that were deleted were smaller than the fixes that came with them.

## An outside check of the promises

Two runs of 76 s on `d33bc786`, with cheats: one with faults in every kind of node, and one with faults of gateways alone. These rules broke. Each also broke on `6ed46092`, and no case was traced.

| Rule | Every kind | Gateways |
|---|---|---|
| No shown part fails a later check | 20 of 110 | 28 of 88 |
| No task reaches a worker 500 ms after its position was shown | 15 of 6,599 | 25 of 6,804 |
| Only signers of wrong output are convicted, which the check cannot judge for a cheat in parts | 1 of 4 | 1 of 4 |
| A rendition is bought by one gateway | 0 | 12 of 4,678 |
| An upload is bought in one broadcast | 0 | 4 of 1,460 |

## Again, with the cell, standby money and the watch on slow nodes

The same method, with `67f6719b` and seeds 21 to 23. No run had an incomplete segment, a stall or a broken promise.

| Run | Build | Held back, s | Wait in ms: p50 | p99 | p99.9 | Gateways' cores | Ledger's |
|---|---|---|---|---|---|---|---|
| 1 | `6ed46092` | 93 | 41.2 | 197.5 | 333 | 7.31 | 2.33 |
| 2 | `67f6719b` | 4 | 37.6 | 81.9 | 171 | 6.86 | 2.30 |
| 3 | `6ed46092` | 71 | 40.3 | 92.9 | 189 | 7.93 | 2.69 |
| 4 | `67f6719b` | 46 | 40.4 | 95.6 | 177 | 8.14 | 2.82 |
| 5 | `6ed46092` | 24 | 40.4 | 97.0 | 188 | 8.21 | 2.82 |
| 6 | `67f6719b` | 2 | 37.6 | 82.7 | 154 | 6.40 | 2.16 |

The new build looks quicker, but it had the quieter host in every pair, so that is no gain. Its two quiet runs wait about as long as the quiet run of `abf90d4e` above.
Against the one quiet run of `6ed46092`, from another day, their gateways use 11 and 19% more CPU. Nobody has profiled that. The target of 35, 80 and 150 ms is missed.

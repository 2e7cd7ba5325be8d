# What a commit costs

Replaced in part by [ledger-memory](ledger-memory.md) and [one-leader](one-leader.md).

## The problem

At 6,000 commands a second over five groups, a commit is over before the next command arrives, so nothing batches by
itself. Each batch costs five syncs and a round of packets. In a profile, system calls were 38% of the CPU, and
stepping Raft 5%.

All figures are from a forerunner of [`BenchmarkLedger`](ledger-memory.md), five nodes in one process, on a machine with 15 to 40 other threads running.
They are single runs of 8 s, and the tails are mostly noise.

## Options

| Least time between batches | Cores | p50, ms | p99, ms |
|---|---|---|---|
| 1 ms | 2.87 | 2.6 | 21 |
| 2 ms | 1.93 | 3.0 | 30 |
| **4 ms** | 1.66 | 4.9 | 14 |
| 8 ms | 0.99 | 7.3 | 22 |
| 2 ms, and Raft announces every commit | 2.99 | 2.8 | 19 |

A segment waits for two commits and a read in turn, so 4 ms adds about 6 ms to save a quarter of a core.
The first choice was 2 ms. It became 4 ms when the whole system's CPU was cut.
Raft's empty append after each commit was a third of the CPU. Followers serve nobody, so they now get at most one a tick.

Holding syncs at least 1 ms apart gained nothing: 2.15 and 2.13 cores, against 2.11 and 2.07 without.

## The tail at ten times the load

With 60,000 commands a second and snapshots of 30 MB, p99 was from 220 to 950 ms, with p50 near 3 ms. I blamed, in turn:

| Guess | Change | p99 afterwards, ms |
|---|---|---|
| All nodes save snapshots at once | Each staggers its own | 953, 468 |
| Pebble holds commits while it flushes | Higher limits | 219 |
| The disk | A RAM disk, as a trial | 192 |
| Copying the snapshot to checksum it | No copy | 588 |

None removed it. Timing each step showed one stall in the run, in which the machines' own 30 MB allocations took 283 to
346 ms, and all five nodes slowed with them. They share a heap of 3 GB, so separate processes may do better; that is not
measured. The three changes stayed, because each removes a real way to stall. Snapshots [are now streamed](ledger-memory.md).

## Elections

etcd's library draws its election timeout from `crypto/rand`. The core never ticks a follower in the library. It counts
ticks itself and calls `ForgetLeader` and `Campaign`, so a seed replays exactly, and a paused node does not count its own pause as silence.

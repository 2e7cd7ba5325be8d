# Counting usage where positions are decided

## The problem

Six equal broadcasts were billed 0, 1497, 0, 1497, 1497 and 1497. The only figure was an account's `paid`, which is what the lottery drew. It is right on average, and useless on an invoice.

## Options

Only the last was built.

| Option | Trouble |
|---|---|
| Sum the tickets that were issued and not void | They belong to accounts and not channels, and include checks and hedges |
| Gateways count, and report to the money group | A gateway that dies loses its last counts, and two that both saw a resent segment both count it |
| A collector reads playlists | It must never be down for longer than the 12 s window |
| **The playlist group counts as it decides** | It needs a price in the command, and an hour |

A position is decided once, in one line of the state machine. Counting there is exact with no further protocol.

The hour comes from the leader's wall clock, once for each batch. The segment's signed time was the obvious choice, but a publisher picks that.
A leader with a wrong clock files usage under the wrong hour, and the total stays right. Old hours are merged by their number and not by their age, so a clock that jumps ahead erases nothing.

A referee's output has no ticket. At a price of 0, equal broadcasts would cost less whenever a referee's copy was the one listed, so it counts at the default rate.

## Results

Six equal broadcasts of 6 s, at once on `tombola dev`, each came to 6.000 s and 303. A test kills a gateway and a ledger node under a publisher, sends a segment again, and holds the seconds against the playlist.

A decision is 8 bytes longer, and a batch 4. `BenchmarkSegment` in `internal/ledger/playlist` decodes and applies one segment. In five alternating runs on a busy 32-core AMD EPYC:

| | Median | Range | Allocations |
|---|---|---|---|
| Before | 7.6 µs | 5.8 to 9.4 | 20, of 1,619 bytes |
| After | 7.7 µs | 6.2 to 8.6 | 20, of 1,667 bytes |

The first comparison showed no difference for a worse reason: the benchmark's batches had no hour, so nothing was counted.

An hour takes 20 bytes in a snapshot. A week of them is 20 MB for 6,000 channels that never stop, and a month would be 90 MB. So a week is kept, and then one sum.

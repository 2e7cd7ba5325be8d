# Hedging the second copy

Removed with [the early copy](early-copy.md#the-hedge-of-copies-is-gone).

## The problem

A listing waits for its copy. A peer that froze held that up for 200 to 250 ms, and was remembered only after an answer of 400 ms. So a peer that stutters got copy after copy.

## The design

A copy or a fetch goes to the next peer too after 70 ms of silence, plus 40 ms for each megabyte, up to the old 200 ms. A peer that is receiving sends heartbeats, so one that is only slow is not hedged.
A fixed 70 ms did hedge such a peer, with a copy of 1.4 MB.

The next peer must be in as safe a zone, as near, and not slow or spared itself. There is no hedge while the gateway's [own link is full](full-link.md).
A peer that was hedged is passed over for 10 s. That is also the budget: when all are slow, each is hedged once in that time.

## What it gains

Little, now that a gateway which froze [asks to be spared](avoiding-slow-gateways.md). What is left is its first freeze.
This is `stutter-home` with 132 channels for 24 s, on three cores. Seeds 2, 3 and 4 ran in turn, with 0.3% stolen. Times are until listed, in ms.

| | p99 | p99.9 | Longest |
|---|---|---|---|
| No hedge | 52; 63; 58 | 68; 85; 78 | 257; 147; 82 |
| **Hedge** | 57; 67; 56 | 107; 84; 68 | 107; 120; 77 |
| Hedge, and [slow relays are asked last](hedged-copies-slow-relays.patch) | 47; 73; 75 | 90; 115; 117 | 109; 120; 130 |

The hedge moves no percentile. It bounds the longest wait, in the runs in which a copy met the first freeze. It also covers a path that fails between two gateways, which neither would report of itself.

Remembering slow playlist relays gained nothing, since a gateway that is spared is no longer chosen as one. I left it out.

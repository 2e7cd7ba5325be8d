# Several connections for a lossy line

## The problem

At 80 ms and 1% loss, CUBIC carries about 2 Mbit/s on one connection, and a ladder needs 6 each way. [BBR](lines.md) cured that, but a default Linux has not loaded it, and a service may not.

## Options

| Option | Outcome |
|---|---|
| A transport over UDP, with its own congestion control | Not tried. Operators would have to open a port, and "what has reached this machine" comes from TCP's counters |
| A connection for each attempt | One ladder is already too much for one |
| Blocks with numbers, each on the connection that has room | Not built. It would carry the sum of the connections, but needs framing and a reader for each |
| **Connections take turns at blocks of the encrypted stream** | Chosen. It lies under TLS, has no framing, and the kernel reorders. Nothing above it changed |

Moving needs no message either. Each lane begins with a secret that both ends derive from their TLS session, and the end of the first connection says that the stream goes on in the lanes.

## How many

One link through the lab's shaper, with a chunk every 125 ms for 25 s. Each cell is a chunk's delay at p50, p90 and p99 in ms, in one run on a busy machine.

| Lanes × packets in a block | 6 Mbit/s | 12 | 20 |
|---|---|---|---|
| One connection with BBR | 204, 1,096, 1,467 | 235, 703, 1,026 | 250, 879, 1,145 |
| 16 × 1 | 137, 275, 500 | 259, 618, 731 | 2,981, 6,817, 7,977 |
| 16 × 4 | 153, 331, 563 | 333, 913, 1,116 | 3,114, 7,676, 8,435 |
| 16 × 4, with eight times the kernel's queue | 148, 263, 479 | 336, 591, 721 | 3,033, 5,419, 5,915 |
| 32 × 2 | 203, 340, 645 | 236, 444, 893 | 251, 434, 751 |
| **32 × 4** | 151, 372, 493 | 194, 429, 652 | 260, 989, 1,136 |
| 64 × 2 | 201, 393, 637 | 248, 410, 668 | 252, 818, 1,303 |

I had expected 16 to carry 28 Mbit/s. With fixed turns the slowest lane sets the pace, so they carry about half of that, and `lossy-lines` left 11 of 300 segments incomplete. With 32 it left none.
They are no worse than BBR, so that went, with its warning and its step of installation.

## When

My first rule was loss with no queue. A full uplink in `home-uplinks` met it between bursts, and 32 connections on a narrow line are far worse than one: p99 went from about 650 ms to 2,400, in one run.
A line must now lose packets in both directions, in most stretches of 150. So one that loses them only one way is not helped.

That rule took up to 30 s on some links, since one whose sources cannot get through sends too little to be judged. It now counts stretches of 200 packets that came, and the loss of all that was sent.
Links then moved 5 to 19 s after the load began.

## Where it ended

`lossy-lines` under CUBIC left 0, 4, 5 and 0 of 240 segments incomplete in its last four runs, which is 99.1% whole. The median wait is 0.7 to 0.9 s, where BBR gave 0.34, and a quarter of the work is hedges and reruns.
One link alone does better than that, so the rest is probably the scheduler's: it knows a worker's uplink, but not how fast sources reach it.

I gave chunks on a lossy link one and a half times its longest silence more before they were hedged. That did little there, and in `home-uplinks` p99 was 814, 942 and 1,160 ms with it, and 499, 543 and 555 without. It is gone.

Later runs put that in doubt. Without it, the same scenario gave a p99 of 454 to 1,140 ms in ten more runs of nearby builds, and the build from before all of this gave 922, 1,010 and 1,340 on the same day.
Its tail is the few segments that end as one operator is cut off, and three runs cannot tell two builds apart. One link of about 40 also moved to lanes there, in one run.

# A win that needs neither its worker nor its gateway

## The problem

A ticket existed on its worker's disk and in its gateway's memory, until a draw up to ten minutes later. Lose both, and
the win went back to the account a day after. The audit had to excuse this. A test that kills the gateway and wipes the worker
right after a listing shows it: on the old code the winner's book is never settled.

So the ledger must know of every ticket before its output is listed. That is 12,000 tickets a second, or 120,000, where the lottery was
there to spare the ledger exactly that.

## Options

The real purse, with one gateway's 600 channels on accounts of Zipf 1.1 and the default rules, has a mean of 160,000 tickets awaiting
their draws (1,000 accounts) or 193,000 (10,000). A stub as sent takes 60 bytes. One packed to a size and a worker's number would take about 5.
Only the last row was built; the others are arithmetic on those figures.

| | State at 10 gateways; at 100 | Log a second at 10; at 100 | |
|---|---|---|---|
| Keep every stub, as sent | 96 MB; 1.2 GB | 0.7 MB; 7 MB | |
| Keep every stub, packed | 8 MB; 97 MB | About 0.1 MB; 1 MB | More than doubles the snapshot. Workers need numbers, which old snapshots cannot give in an order that all nodes agree on |
| Carry stubs in the playlist's decide | As above, in the playlist groups | As above | No new call, but a book's stubs lie in many groups, which forget entries long before the draw. Each draw would be a transaction across groups |
| Copy stubs to the second gateway, with the bytes | None | None | Survives one gateway. The promise says any number |
| Keep one stub a book, by reservoir sampling | One stub a book | As for keeping all | The winner is no longer the ticket that covers the point, so a worker could not check its draws, nor redeem a ticket that was not lodged |
| **Fix the seed early, in secret, and keep the winner** | One stub a book, and 32 bytes a round: 3.5 MB for 60,000 undrawn books | 12 kB; 123 kB | Chosen |

The first stub that is lodged for a round fixes its seed, from randomness that the leader put in that command. From then on the leader
can tell each stub's fate, and drops the losers before the log. Tickets, points and workers are unchanged, an old log replays as it did, and an old
snapshot is a new one with nothing sealed.

**The price** is that seeds lie on the ledger's disks and in backups for up to ten minutes before their rounds. Those hosts already hold the network's
secret key; backups did not need guarding so well before. After a restore the sealed seeds repeat. Deriving every seed from the network's key
would need no state at all, but would repeat all seeds since the backup, not ten minutes of them.

**A lodging is committed even when every stub lost**, as about 8 in 9 do. Answering those at once would keep most listings off the money group, but the
speed of the answer would tell a gateway which batch to void.

**Every 100 ms, and at once if a segment is ready sooner.** A segment waits only for its own standing tickets. With the reference's service times, 127 of 11,642
segments had to wait for a commit. No other interval was measured.

**What is left.** A gateway that dies within 100 ms of issuing a ticket, or during an outage of the money group, has not lodged it, and has not listed its
output either. That ticket is only on the worker's disk. Lodging before dispatch would close this too, and put a commit in front of every job and hedge.

## What it costs

The commit before and the commit itself, alternately, on four cores of a busy shared AMD EPYC: `kestrel` cut to two gateways and three ledger nodes.
Waits are in ms, and CPU is for both gateways. No segment was incomplete.

| Load | Build | p50 | p99 | p99.9 | Gateway cores |
|---|---|---|---|---|---|
| 400 channels, 30 s | Before | 412, 410, 410 | 533, 525, 526 | 924, 912, 907 | 0.43, 0.38, 0.41 |
| | After | 411, 412, 411 | 528, 531, 522 | 971, 901, 948 | 0.41, 0.42, 0.41 |
| The same, and the money leader killed every 10 s | Before | 411, 413, 412 | 685, 800, 689 | 957, 938, 966 | 0.38, 0.40, 0.39 |
| | After | 411, 415, 413 | 767, 771, 758 | 999, 957, 970 | 0.38, 0.45, 0.42 |
| 1,200 channels, 40 s: the cores are short | Before | 447, 441, 438 | 844, 848, 708 | 1,160, 1,150, 970 | 0.96, 1.02, 1.00 |
| | After | 432, 460, 448 | 637, 957, 767 | 995, 1,270, 1,240 | 0.95, 1.05, 1.02 |

The p99.9 of 6,000 segments is the sixth worst, so a change of 30 ms cannot be seen here or ruled out. In a profile at 600 channels, lodging and
waiting for it were 1.1% of a gateway's CPU, without the HTTP/2 connection's own goroutines. Lodging was not run at 100 gateways. From the benchmark,
the leader would spend 0.08 cores on 1,000 calls a second, and their transport on top.

## Stalls of the money group

Listings now wait on this group, so its pauses matter. With 420,000 books and 60,000 channels, three runs each, in ms:

| A change waits for | Before | After |
|---|---|---|
| A snapshot | 411, 416, 432 | 25, 22, 19 |
| An inspection of everything | 442, 542, 527 | 25, 24, 22 |
| A starting gateway's first read | 115, 128, 114 | 12, 8, 9 |

Books and channels are now replaced and never changed in place, so a reader takes only pointers under the lock. The third row was not suspected. The second
is too short to confirm that inspection caused the 1.5 s stall in [scale.md](../measurements/scale.md).

## What went wrong

- The first test killed both parties after 24 segments with books of 16 jobs, so the last tickets seldom held a winner, and it said little about the wait before listing.
  With a book for each segment, it fails 3 runs of 3 when that wait is taken out.
- Thinking through a restore showed an older fault. A wallet refused tickets for any round that it had settled, so after a restore workers would have stood idle
  for as long as the backup was old. A worker now opens those rounds again when it starts.

# Ten times the load

## The question

Does the cost of a job stay flat with 100 gateways, and what gives way first? Gateways watch only the playlists that are read at them and
dial a bounded share of the workers, so I expected them to stay flat, and the ledger's disks to be the limit.

## The run

`tenfold` for 60 s at commit `38600db`, on 105 virtual machines of 8 cores: one for each ledger node, and 100 with a gateway and 80 workers each.
[The figures](../docs/performance.md#more-machines) have it beside the reference. All 1.8 million segments were listed whole, and the tail missed.

The disks were not the limit: 98% of syncs took under 4 ms. **The ledger nodes' memory and single loop were.** Every node holds every group,
so more groups spread the leaders but not the state. Each node had a heap of 3 to 5 GB, most of it playlist entries held three times: in the log,
in the state and in the last snapshot. Half of the commits took over 16 ms, against 3 ms at the reference size, and a segment waits for two.
In one 5 s window, segments waited 1.5 s before dispatch. The lab's own inspection of all books, under the money machine's lock, is the likely
cause, but I did not confirm it.

A second run, with 20 groups and books of the default length, was prepared, but the machines could not be had again.

## What to do about it

[The ledger nodes were made leaner](ledger-memory.md). Not built:

- Place playlist groups on different sets of ledger nodes.
- Take the open off the path: dispatch while it commits, and void the tickets if it is refused.

Gateways still link to every other for fetches, and their memory rose from 380 to 473 MB.

## Small accounts

`empty-pockets-small` first issued 70% of deposits and never resumed. There were three causes. The purse kept two segments' worth of books for
re-runs, which for an account of 22 segments was most of it; it now keeps one job's worth, and gives books back after 3 s unused (89.7%). It closed a book
as soon as one ticket did not fit; it now keeps the ends (94.9%). And the top-ups never landed: more than 250 calls at once deadlocked the client's HTTP/2
connection. That was first put down to gateways spending the top-up at once. The record showed that 278 of 300 had timed out.

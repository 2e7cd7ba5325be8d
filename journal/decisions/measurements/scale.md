# Ten times the load

## The question

Does the cost of a job stay flat with 100 gateways, and what gives way first? Gateways watch only the playlists that are read at them and
dial a bounded share of the workers, so I expected them to stay flat, and the ledger's disks to be the limit.

## The run

`tenfold` for 60 s at commit `38600db`, on 105 virtual machines of 8 cores: one for each ledger node, and 100 with a gateway and 80 workers each.
[The figures](whole-segment-figures.md#more-machines) have it beside the reference. All 1.8 million segments were listed whole, and the tail missed.

The disks were not the limit: 98% of syncs took under 4 ms. **The ledger nodes' memory and single loop were.** Every node holds every group,
so more groups spread the leaders but not the state. Each node had a heap of 3 to 5 GB, most of it playlist entries held three times: in the log,
in the state and in the last snapshot. Half of the commits took over 16 ms, against 3 ms at the reference size, and a segment waits for two.
In one 5 s window, segments waited 1.5 s before dispatch. The lab's own inspection of all books, under the money machine's lock, is the likely
cause, but I did not confirm it.

Gateways link to every other for fetches, and their memory rose from 380 to 473 MB.

## The second run collapsed

[The ledger nodes were made leaner](../ledger/ledger-memory.md), and I expected the tail to come down. At `5339d24`, on 105 machines of the same size, 74% of segments were
incomplete and the run never recovered. An earlier start, in which one host was late and took no part, was falling behind too.

These machines were slower: `kestrel` cost 660 µs a job on them against 476, with 10.2 worker cores. During the run a sample of them lost up to 17% of their time
to their hosts, and resent about 1% of TCP segments. So the two runs cannot be compared, and **I could not tell how much is the machines and how much is the new code**.
The first version was not run beside it, which was the mistake.

| Seen | Figure |
|---|---|
| Ledger nodes near their limit, with almost half of their CPU in the kernel and its tunnels | Four of five 80 to 86% busy |
| Commits of over 64 ms | About a quarter |
| Elections, with no node failing | The money group reached term 8, and one playlist group 15 |
| Readers who moved to other gateways, so that leaders pushed each entry to more of them | 7,984 channels watched at a gateway that takes in 600 |
| Segments that were paid for, and then waited in vain for their tickets to be lodged | 58,124 refusals. This wait is new |
| Workers taken for stalled, at one gateway | 1,737. [Since fixed](../payments/unread-results.md), in so far as the gateway's own lag caused it |

The audit flagged one voided ticket and two fetches that got 503 while listed. The first has the shape of that fault. The other two came in the run's last seconds, and fit a group
without a leader, which the audit excuses only when it is told of a fault. Neither cause was confirmed.

## The third run held

[The ledger's packets were cut, and its elections slowed under load](../ledger/ledger-packets.md). At `f26aefe`, with four playlist groups, all 1.8 million segments were listed whole, and the audit found nothing.
It had five machines of 8 cores and a hundred of 6, all AMD EPYC of one model, which lost no time to their hosts.

| | |
|---|---|
| p50, p99 and p99.9 | 439, 570 and 952 ms: 1.10, 1.13 and 1.74 times the floor. The median misses its 1.08 |
| CPU for a job | 379 µs at gateways, and 51 µs at the five ledger nodes |
| Ledger machines | 24 to 37% busy. The other machines were 25 to 42% busy |
| Playlist commits | Means of 2.8 and 3.8 ms at the two leaders that I looked at, and under 0.1% over 64 ms |
| Elections under load | None. Three nodes were wary for 30 s of the warm-up; I do not know why |
| Channels watched at one gateway | 1,828 |
| Largest gateway and ledger node | 421 MB, which misses its 400, and 2,930 MB |

**This does not show that the changes would have saved the second run.** These machines were faster, and again the old code was not run beside the new. Nor was `kestrel`, so the target for
CPU per job is not checked. Both runs were prepared, and the machine time for them was lost. Only the benchmark compares old and new.

Two windows of 5 s had a p99.9 over the target, of 988 and 1,110 ms. I did not find the cause.

A rehearsal at `08bcb2d` had 6,000 channels on 100 gateways and 1,616 workers, on five machines of 8 cores and ten of 7. Its waits were 432, 549 and 921 ms. So most of the median's
miss comes with the number of gateways, and not with the load.

## What is left

No node was near a limit. In the money leader's profile, calls over HTTP/2 were about half of the CPU, at 3,600 a second. In a playlist leader's, applying entries was a quarter, on one goroutine.
None of these is built.

- Space batches by the load, and not by the number of gateways.
- Place groups on different sets of ledger nodes.
- Take the open off the path: dispatch while it commits, and void the tickets if it is refused.

## Small accounts

`empty-pockets-small` first issued 70% of deposits and never resumed. There were three causes. The purse kept two segments' worth of books for
re-runs, which for an account of 22 segments was most of it; it now keeps one job's worth, and gives books back after 3 s unused (89.7%). It closed a book
as soon as one ticket did not fit; it now keeps the ends (94.9%). And the top-ups never landed: more than 250 calls at once deadlocked the client's HTTP/2
connection. That was first put down to gateways spending the top-up at once. The record showed that 278 of 300 had timed out.

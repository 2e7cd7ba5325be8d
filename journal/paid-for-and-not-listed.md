# Work that is paid for can become a gap

**Found by** the lab, on starved machines and collapsed links, and shown by a model-run check of clients' histories.

**How it shows.** A gateway's link drops to 5 Mbit/s under 12 channels. In two runs of three the gateways bought 144 and 272 more than the 8,384 that was listed, which is two to four segments. A ledger that pauses, or a machine that starves, does the same to the segments then in flight.

`sweep-bandwidth` once paid 2.34 times what it listed. One run of its largest step, on a busy machine, paid 1.92 times, with a clean audit: 234 of the 461 segments that were taken became gaps, and nothing was bought twice. So that is the same fault, and a large one. A crowd that comes at once is admitted before the link shows that it is full.

**Cause.** The fault begins after the workers have the trailer. They deliver, so P8 says that they are paid. The listing then misses its 6 s, so P2 says that it is a gap. Tombola has no money but the broadcaster's to pay them with.

**Why it stays.** Any of the three can be given up, but not none. Whatever a gateway makes sure of before it passes a trailer on can fail just after.

| Considered | Why not |
|---|---|
| Void the tickets of a gap | Honest workers would pay for the network's trouble. A sender could also have work for nothing by making its own gaps |
| List it late | That breaks P2 |
| Refund the account from a fund of the network's | It is the only whole cure, and a new feature: the ledger has no such account |

**Bound.** A gateway passes a trailer on only while it is [sure of the position](bought-twice-after-a-pause.md), and starts no job that cannot end in time. So the loss is the segments that were ending as a fault began, or until admission has found a shortage.

**Test.** `TestSegmentThatBecomesAGapByTheNetworksFaultCostsNothing`, in the scheduler, is marked as expected to fail.

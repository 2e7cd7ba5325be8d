# Work that is paid for can become a gap

**Found by** the lab, on starved machines and collapsed links, and shown by a model-run check of clients' histories.

**How it shows.** A gateway's link drops to 5 Mbit/s under 12 channels. In two runs of three the gateways bought 144 and 272 more than the 8,384 that was listed, which is two to four segments. A ledger that pauses, or a machine that starves, does the same to the segments then in flight.

`sweep-bandwidth` once paid 2.34 times what it listed. One run of its largest step, on a busy machine, paid 1.92 times, with a clean audit: 234 of the 461 segments that were taken became gaps, and nothing was bought twice. So that is the same fault, and a large one. A crowd that comes at once is admitted before the link shows that it is full.

**Cause.** The fault begins after the workers have the trailer. They deliver, so P8 says that they are paid. The listing then misses its 6 s, so P2 says that it is a gap. Tombola has no money but the broadcaster's to pay them with.

**What was cured.** Tracing each such ticket in the outside checker's runs found two kinds that need not have been bought or lost: [jobs that a starved worker finished after their cancels](cancel-unread-behind-trailer.md), and [renditions just behind a late segment's first](last-call-splits-a-ladder.md).

That step of `sweep-bandwidth` is a fault of CPU more than of the link. With five cores it had no gap in four runs, and paid 1.05 to 1.15 times what it listed. With two, over 220 segments became gaps in each run, and it paid 3.3 to 6.1 times.

**Why the rest stays.** Take two runs that are the same until a worker signs its result. In one, the ledger then pauses for 6 s. The gateway cannot tell them apart when it buys, so it buys in both or lists nothing in either.
In the second, P2 forbids the listing, and P8 says that the worker is paid. So the broadcaster pays for a gap, unless someone else has money.

| Considered | Why not |
|---|---|
| Hold a trailer back while the listings under way have taken over half of the time that its segment has left | Built, and taken out again. `starved` paid for 774 renditions of gaps with it, and 728 without. On two cores, that step listed less and paid 5.6 and 13 times as much. A starved ledger answers in bursts, so what was held back was bought later, with less time left |
| Void the tickets of a gap | Honest workers would pay for the network's trouble. A sender could also have work for nothing by making its own gaps |
| List it late | That breaks P2 |
| Refund the account from a fund of the network's | It is the only whole cure, and a new feature: the ledger has no such account |

**Bound.** A gateway passes a trailer on only while it is [sure of the position](bought-twice-after-a-pause.md), and starts no job that cannot end in time. So a clean pause or cut costs the segments that were ending as it began, and those that are bought late as it ends.
A machine that stays starved loses segments until admission has found the shortage. A gap costs what its listing would have, with its checks and hedges. The large ratios above come of listing little.

**Test.** `TestSegmentThatBecomesAGapByTheNetworksFaultCostsNothing`, in the scheduler, is marked as expected to fail.

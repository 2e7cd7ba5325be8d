# Renditions were bought again on a host that took CPU away

**Found by** the lab's audit, in one run of `kestrel`: 32 findings of "a rendition is bought once". The record was lost. The two lines that remained had one gateway buy a rendition from two workers at one instant, 1.6 s after the first of two right results.

## Repeating it

Real-time loops that took up to 70% of each core gave no finding in two runs. The kernel moves a thread away from such a loop. A host that takes a virtual CPU freezes the thread that is on it, and the guest cannot move that.
So I froze single running threads of the gateways with `ptrace`. Each run had 3 gateways, 600 channels and 5 cores, for 60 s.

| Threads frozen at once | Longest freeze | Findings | Segments | Of those, bought at two gateways |
|---|---|---|---|---|
| Up to 3 | 1.2 s | 34 | 5 | 5 |
| Up to 5 | 2.5 s | 186 | 24 | 24 |

Three of those segments gave a line just like the lost one. Most gave eight findings, so the 32 were probably four segments.

## The cause

One frozen thread can silence a whole gateway. The ledger logged such silences of 0.3 to 1.1 s, and gave the positions to the gateways that the publishers had turned to. A gateway that takes a whole segment over checks every rendition, so it buys from two workers at once.

That is [by design](../../decisions/payments/fund.md): the fund bears the purchase that is not listed. In the second run it repaid 5,610 of 4,160,870. The account pays for one copy and its check.
Nothing can tell this silence from a gateway that stays frozen. Keeping its positions was the old design, in which `gateway-frozen` listed its slowest segments after 4.3 s.

The audit excuses a takeover only after a fault that the lab itself made, so it asks more than P10 does. For a while it also took a sender's record of a silence, as `bought_in_silence`. [That was taken out](../../decisions/payments/second-purchases.md).

## What was mended

I had read the lost line as one gateway buying twice, and looked for that first. It was a wrong guess, but it found a real hole.

| Hole | Fix | Test |
|---|---|---|
| A hedge waits until its job's links are read up to a fixed time. If a doubtful lease or an empty budget then held it up, it kept the old time, and was bought though a result lay unread. No run showed this | The time belongs to the job, and is dropped when something else holds the hedge up | `TestHedgeThatIsHeldUpWhileItWaitsForReadingReadsAgain` |
| That fix let a worker that floods its link put its hedge off for ever, if the lease flickered faster than the link was read: 27 to 29 gaps in 1,000 simulated segments | The time is dropped only once it has been read up to. No gap | `TestWithholderThatFloodsItsLinkIsHedgedThoughTheLeaseFlickers` |
| Both gateways of a takeover make the same bytes, so the audit let either charge, and would have passed both | Only one gateway's prizes may be charged for a position. The second run passes, but few of its takeovers had a prize | `TestOnlyOneGatewayChargesForATakeover` |

## Two older findings

Neither was repeated.

- A worker read a task 7.8 s after ingest, in a run of 100 gateways whose lab ran 5.2 s late. The record times a task as its worker reads it, and a gateway's writer drops one that is too late. It probably waited in the worker's socket.
- The fund bore one prize of a listed job. That was listed 0.1 s before the ledger was starved for 12 s, in a scenario that gives a charge 12 rounds of 1 s. The default is ten minutes. The charge probably came too late, which costs an account nothing.

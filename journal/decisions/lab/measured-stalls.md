# The lab measures a gateway's stalls

This replaces in part [the audit excuses no new second purchase](../payments/second-purchases.md).

## The problem

An outside test gave a gateway's core to another program for 1.5 s. Its workers had some trailers by then, another gateway took those segments over, and the audit failed the run for renditions that were bought twice.
The fund bears the first purchase, so P10 holds. The audit excuses the same 1.5 s when the lab pauses the gateway itself.

## Options

| Option | Judgement |
|---|---|
| Wait longer for a silent gateway whose workers have a trailer | Nothing tells it from a frozen one, whose viewers would all pay that wait |
| Excuse a purchase after any silence | Tried once, and deleted. A silence may be the product's own fault |
| Record a stall as a fault | A fault excuses late gaps and failed fetches too |
| **Record it, and let it explain only a segment that its own gateway lost** | Chosen |

Every 100 ms the lab reads each gateway's CPU clock, which is one system call. A sample is stalled if the process got under a tenth of its mean, and has a thread that wants a core. Two in a row are a stall.
So a steady shortage is none, and nor is a gateway that is stuck on a lock. The cases count as `bought_elsewhere`, which `kestrel`, `cheats` and `smoke` limit to none.

With the outside script at 300 channels, the release bought 16 renditions twice and failed. Of our first two runs, one bought none twice, and the other had 4 that a measured stall explained.
At its own 180 channels the script failed for neither build.

A host that freezes the whole machine, with the lab, is not seen this way.

**Tests.** `TestOnlyASuddenLossOfNearlyAllCPUIsAGatewaysStall`, `TestAStallExplainsASecondPurchaseOnlyIfTheFirstGatewayHadItDuringTheSegment`.

## Two findings that stay untraced

Their records are lost, and neither has come again. This is from reading.

- **On 155 machines, a worker read its first task 7.4 s after the segment's last byte.** A link's writer drops a task that is past its last chance, which is before 6 s. After that it may lie in the kernel for up to 3 s of retransmissions, or in a process that its host has frozen. Only a deadline that the worker checks would close that, and it needs a new protocol.
- **In `cell-lost`, with 7% of the CPU stolen, a gateway closed a source in the millisecond in which it began to buy it.** Its sender had just left a silent gateway for it. A short reading found no order of their signs in which the sender cancels both.

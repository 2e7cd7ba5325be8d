# What a shortage, or a second fault, still costs

Each of these was looked at again for a fix. Those with no link are arguments, with no new runs.

## Fetches

| What happens | Result |
|---|---|
| A second death before the copy is made again loses a listed segment | No fix that is worth its price. Any number of copies is lost by as many deaths, and the promise covers one. The new copy is begun within 250 ms of a link's end. A third copy would add half to the stores' memory, and a third to the bytes that a gateway moves. No source is kept to make it again from |
| That segment stays listed | No fix is possible. To unlist it would make a read show less than an earlier one, and nothing tells two dead holders from two that are cut off |
| A site that is cut off has both copies of its segments | [The other choice was measured](../gateways/second-copy.md): copies at another site put the median from the last reply to the listing at 252 ms, against 146, and every byte then crosses between sites. A third copy after the listing would cost only the bytes and the memory, and would still miss the newest segments, which are the ones that players want. It was not built |
| A starved gateway refuses viewers | It cannot answer more than its CPU pays for. [It now answers nearly that](newest-first.md), where it had answered none. Over HTTPS it already did |

## Gaps and waits

| What happens | Result |
|---|---|
| A sudden loss of CPU makes gaps | [A second attempt](starved-gateway.md#a-second-attempt) |
| Workers that boast make gaps | [None in the simulation with up to 12 gateways on a worker](../scheduling/delivered-capacity.md#side-by-side), which is the most that the default rules allow. With 30 there are some, and an honest fleet has some too |
| A busy ledger makes gaps after an outage | [Mended in a model, and in part on real processes](../ledger/recovery-from-overload.md) |
| `kestrel-peak` has a p99.9 of 2 to 4 s, and incomplete segments | Not tried: it needs 155 machines. [Its traced losses](../gateways/slowed-gateway.md) were at hosts that lost cores to other tenants |
| A frozen gateway made 361 stalls | Not tried again. [Runs of that scenario](../measurements/three-versions.md) on eight cores had from 0 to 942 with no trend among builds, and one on 14 cores had 1. So it is probably the other gateways' lack of CPU for half of all channels at once |
| One dear ladder sets the capacity of a worker whose other channels have one rendition | Shown, and marked: `TestOneExpensiveLadderAmongSingleRenditionsDoesNotSetTheCapacity`. The worker sees just the same in a fleet whose ladders are trimmed, where that bound keeps gateways from giving renditions back too soon. A fix needs each job to say whether its ladder was trimmed. It errs towards refusing channels, and has nothing to do with the gateways' ceilings |

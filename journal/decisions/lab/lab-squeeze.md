# Starving a machine on purpose, and calling a run off

## A breach that came one run in three

P10 broke when a whole machine was short of CPU, in 3 of 9 runs of `starved` and now and then in others. Each try took two minutes, and a finding named one purchase and no cause.

`starved` is short from its first second, so admission refuses most of the excess and little is in flight. On four cores it had a clean audit, with 370 of 2,000 channels on air.
The breach needs channels that are already on air when the CPU goes.

| Way to take the CPU | |
|---|---|
| Pausing gateways in short turns | It is a recorded fault, so the audit excuses what follows |
| Busy loops beside the run | Their share depends on how many threads the run has awake |
| Moving every thread of the run to fewer cores | Chosen, as `squeeze`. It needs no privilege, and is no node's fault |

| Cores left, of the 6 that `base` needs | Gaps | P10 |
|---|---|---|
| 2 | 3,132 | None. I had expected most here, but no gateway was quick enough to buy anything twice |
| 3, with half of the channels at one gateway | 2,201; 5,185 | 0; 8 |
| 4 | 1,038; 236 | 0; 43 |

A finding of P10 now ends with its course: when each gateway began to buy and had its results, and each silence and failed push.
All that were read had one course. The publisher left a gateway after 0.4 to 1.2 s of silence. That gateway had all four results within 2.5 s of the last byte, but had not committed them when its lease ran out, and another bought them again.

`--timeline` showed the other half. For the first 8 s of the squeeze nothing was refused while the median wait rose to 6 s, and most refusals came after the CPU had returned.

## Runs on several hosts that lacked a host

Five runs on real machines were lost because a host had not started its ledger node, or could not start it again. The others had a quorum, so they went on, and the planned loss of a site then took the quorum.

| Option | Against it |
|---|---|
| Each host asks every node whether it is ready | An earlier run's node on the same port says yes |
| The merge notices the missing host | That is after the run, and a ledger host may be missing on purpose |
| A roll call among the hosts, with the network's key, the start and the clock | Chosen. A host that fails tells the others why |

A host also syncs its ledger nodes' configs and keys, which a power cut had emptied twice.
On ten loopback addresses, `kestrel-real-size-peak` with 30 channels then lost no segment through a lost site, a cut of three ledger nodes and a restart of every node.

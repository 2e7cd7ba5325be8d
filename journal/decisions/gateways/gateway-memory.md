# A gateway's memory: pace the collector by pointers

## The problem

A channel of 6 Mbit/s took 61 to 68 MB. The floor is 31: 1.4 MB of renditions every 2 s, kept for 40.5 s between two holders, and the segments in flight.
A heap profile showed the live heap at that floor. All the rest was Go's rule of letting the heap double between collections.

That rule suits a heap whose cost to collect grows with its size. A gateway's does not: over 98% of it is media, with no pointers.

## Options

| Option | Verdict |
|---|---|
| A fixed low `GOGC` | A gateway with many small channels has a heap of pointers, and would collect it seven times as often |
| Only the memory limit | It was already set. It acts when memory is nearly gone, and then hardest |
| Grow by 15% and three times what is scanned, up to Go's 100% | Chosen. It settles at 17% with real sizes |
| One buffer type for media, with an owner and a release | Not built. Allocation is 6 to 11% of the CPU and marking 4%, and at most 7 MB a channel is left to gain. A buffer freed early would list one channel's bytes as another's |

## Measured

Eight cores of a busy AMD EPYC. Each run has two gateways with equal loads, one with `GOGC=100` and one paced, and they swap places. CPU is over 18 s, once the stores are full.

| Load on each gateway | Peak MB a channel, Go's pace | Paced | Cores, Go's pace | Paced |
|---|---|---|---|---|
| 100 pushed channels | 61, 62, 58 | 39, 38, 37 | 0.94, 0.92, 1.07 | 0.88, 0.90, 1.02 |
| 50 channels over RTMP | 68, 67 | 40, 40 | 0.65, 0.74 | 0.67, 0.76 |

Pacing adds 6 to 9% of user time. It takes as much off the system's, since the smaller heap is reused and not faulted in: 6,000 faults a second against 22,000.
That part of the gain is smaller once an unpaced heap has reached its size. An earlier trial, not repeated, found a cost of 5% in all.

Two of the three pushed runs had incomplete segments, 12 and 363. In the first, the unpaced gateway refused channels for CPU. The second's cause was not recorded. Both RTMP runs were whole, and so was a run with both gateways paced.

On three quiet machines, with the later changes to RTMP's reading, the larger gateway peaked at 43 to 45 MB a channel, against 72 for the second release. So over RTMP the target of 42 is just missed.
A floor of 9% in place of 15% did not help: in two paired runs the peak stayed at 41 to 42 MB, and the CPU rose by 8%. What sets the peak there was not found.

## The setting

`memory_mb` gave the store half, so a channel still needed 80 MB of the setting while it used 39. A channel needs about 38 MB of the store and 13 of the budget.
The shares of the first 4096 MB stay, since single uploads and connections need them, and the rest goes 11 to 4. With 6500, two gateways carried 100 channels each with no refusal.

The default of 4096 held about 55 channels on any machine. It is now half of the machine, and not more, because the deployment guide lets nodes share one.

## Since both holders keep a removed segment

[That fix](../../bugs/viewers/removed-segment-lost-with-gateway.md) raised the floor from 31 MB a channel to 41: two copies of 1.4 MB every 2 s, for 29.5 s. A later target of 45 was set against the old floor, and is missed.

One run each, of 100 pushed channels whose viewers ask any gateway. The store held 43 MB a channel. The figure is the largest gateway's peak over its channels, with about 60 MB of the program's own.

| | MB a channel | Kept |
|---|---|---|
| `0855db6f`, four gateways | 63 | |
| A copy that was fetched for a viewer stays for 4 s, and not for its whole window | 59. Those copies fell from 5.3 to 1.6 | Yes. A later viewer has it fetched again |
| The same on two gateways, which fetch nothing | 53 | |
| The heap grows by 7% between collections | 3 less, for about 1% more CPU | No: it cost 4 to 12% [before](gateway-wakings.md), and reaches no target |
| `window: 10s`, on four gateways | 48 | An operator's choice |

Only holding less would reach 45. The second holder could keep one parity of several gateways' removed segments, in place of a copy of each. With four, that is 8 MB a channel less, by arithmetic. It was not built.

# All of Kestrel at real sizes

## The question

On 155 machines, `0855db6f` left 71% of `kestrel-peak`'s segments incomplete. Its [traffic to the ledger](../ledger/many-gateways.md) has since been redesigned, and one machine shows that this no longer grows with the number of gateways.
But one machine cannot move the 200 Gbit/s that 6,000 channels of 6 Mbit/s need, or hold their 300 GB. So:

1. Is every segment whole at that size, through the loss of a gateway, the ledger's leader and the largest operator? If not, what gives way first?
2. If so, do 60,000 small channels cost no more for each job than 6,000? Their gateways alone need about 120 cores.
3. The first three runs lost a few segments on machines that were two thirds busy when their hosts took CPU away. Admission and the ledger have changed since. Does the last build hold, and if not, does it hold with two more cores on each machine?

## The machines

Virtual machines of AMD EPYC on shared hosts, with a round trip of 2 ms at best. Each run had new ones. Their traffic crosses a tunnel that uses their own cores, and each gateway's machine also plays its share of the workers, publishers and viewers.
At real sizes a machine of 4 cores moved 1.35 Gbit/s each way, with 2.5 cores busy, of which 0.6 were the gateway's. Workers were simulated. Every figure is one run of 120 s, and every audit was clean.

## Results

| | Build | Incomplete | Of which gaps | p50, p99, p99.9, ms | Cores: gateways; ledger | Cores stolen from a machine: median; most |
|---|---|---|---|---|---|---|
| A tenth of `kestrel-peak`, on 20 machines | `ec72f97d` | 0 of 36,000 | 0 | 60, 278, 772 | 6.8; 1.5 | |
| `kestrel-peak`, on 155 | `ec72f97d` | 858 of 360,000 | 171 | 106, 1,280, ∞ | 92; 3.6 | 0.19; 1.1 |
| The same, once [a slowed gateway moves its channels](../gateways/slowed-gateway.md) | `9197bf6c` | 22 | 2 | 96, 555, 1,720 | 87; 3.7 | 0.15; 1.7 |
| The same, with a shared plan for the fleet, huge pages and more cores for collections | `a550e482` | 42 | 6 | 135, 865, 3,010 | 91; 3.8 | 0.17; 2.3 |
| `tenfold`, on 100 machines of 6 cores and 5 of 8 | `b8a776a6` | 86 of 3,600,000 | 50 | 140, 866, 3,110 | 121; 11.3 | 0.16; 2.0 |
| `kestrel-peak` again, with [ceilings on workers' capacity](../scheduling/delivered-capacity.md) | `4abf60fc` | 191 of 360,000 | 85 | 106, 760, 3,960 | 90; 3.4 | 0.14; 1.4 |
| The same on gateway machines of 6 cores | `b3e23e4b` | 39 | 2 | 89, 651, 1,970 | 100; 3.8 | 0.46; 2.1 |

The third row also has [other work on the tail](../scheduling/tail.md), and other machines, so the whole gain is not that one change's. I ran `tenfold` before `kestrel-peak` was whole, since what remained had nothing to do with the number of channels.

**The ledger is no longer the limit.** Its busiest node sent 50 Mbit/s, where the release's sent 1,206. A cheat took 2.5 to 4 calls to convict, where it took 34,000. Ten times the channels cost the ledger three times the CPU, and a job cost gateways 1.01 ms.

**What gives way is the slowest machine.** Almost every loss was at a gateway whose host was taking a fifth of a core or more, or in the channels that it held. The first run had eight such gateways, and the second four.
In the second, the median wait is 47 ms of listing and 26 of transcoding. Near p99, listing is 336 ms of 577: the copy and the commit queue behind media in the tunnel. The target is 450 ms at p99.9 when calm, and 1,000 through the failures. The four runs after the first gave 1,630 and 1,850; 3,320 and 2,040; 4,740 and 2,910; and 2,870 and 1,240. A tenth of the load gave 562 and 1,010.

**Spare cores did not make it whole.** With six, the machines that lost segments had only 2 to 2.4 cores busy, while their hosts took 0.5 to 1.9. Probably a stolen core stops whichever thread it was running, however many others are idle.
That run lost a fifth as much as the one before, with three times the stolen CPU. But four cores have given 22, 42 and 191, so one run shows no gain. I cannot tell whether the 191 came from the build or its machines: 66 of its 85 gaps were at three gateways, which lost 0.7 to 1.4 cores.
The next thing to try is one gateway that loses cores in bursts, among healthy ones, on one machine. Its channels should move before its first gap.

## Also found

- A pause of the ledger's first node [brought all groups to the second](../ledger/spread-by-cpu.md#two-corrections). Mended, and the next run moved only the money group.
- Each gateway reported each conviction about six times, since the worker's record goes on changing while its bond is held. The ledger made one event of them. A gateway now reports it at most once a minute.
- The refusals in the warm-up are admission's pace for the link. All channels start within 2 s, and a gateway lets them in by steps of 5 s, as its copies stay quick. The last were in after about 30 s.
- With 150 gateways and no channel yet, the playlist groups went from the first node to their own and back every 6 s. That stopped with the first load. A new leader's opening entry counted as load. That is mended in the simulator, and was not looked for here again.
- In the run of `a550e482`, one ledger node lost 2.3 of its 4 cores throughout, and went on leading its group. The mean commit took 45 ms, against 14 in the run before. A leader gives way for a slow disk or a full link, but not for this. Not mended.
- In every run at real sizes, gateways took a sixth to a third more CPU at first than a minute later, while their memory was still growing. A virtual machine's first touch of a page is the likely cost. So the calm minute is not the easy one.

# What the fund, the archive and the new formats cost

The question was whether charges, the archive, protobuf commands, timestamp repair and the quick takeover made the main job dearer. `0855db6f` and `1d4a0dc1` ran alternately, three times each, on one virtual machine of 32 cores.

**The waits tell nothing.** The machine's host was overloaded: in every run its cores waited for the host about as long as they ran, 1,255 to 1,620 s against 1,375 to 1,520. Both builds were starved, and the old one's median was 355 ms at best, where it is 41 on a quiet host.
The runs are kept because they show the CPU, and that both builds kept their promises while starved: all twelve audits were clean.

| | `0855db6f` | `1d4a0dc1` |
|---|---|---|
| *`half-kestrel`* | | |
| Gateways' cores | 6.27; 7.04; 6.88 | 6.86; 6.81; 6.91 |
| The ledger's CPU, s | 118; 102; 99 | 101; 98; 100 |
| A gateway's peak memory, MB | 1,601; 1,336; 1,464 | 1,273; 1,242; 1,223 |
| `pay_ratio` | 1.184; 1.059; 1.061 | 1.061; 1.061; 1.062 |
| Incomplete | 39,110; 168; 248 | 2,631; 3,593; 0 |
| Median wait, ms | 6,810; 355; 543 | 527; 631; 383 |
| *`gateway-frozen` for 30 s, on 8 cores* | | |
| Gateways' cores | 2.43; 2.35; 2.43 | 2.52; 2.39; 2.41 |
| `pay_ratio` | 1.067; 1.066; 1.078 | 1.099; 1.062; 1.074 |
| Incomplete | 4,150; 1,363; 64 | 1,113; 1,127; 252 |
| Stalls | 1,204; 604; 398 | 1,995; 617; 524 |

CPU is the same within the spread. The new build stalled more in each pair of `gateway-frozen` runs, and had more incomplete segments in the median `half-kestrel` run. Neither can be told from the host's noise, so both need a quiet host.

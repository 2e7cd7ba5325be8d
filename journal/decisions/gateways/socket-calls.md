# Raw socket calls are gone

Gateways and ledger nodes read and wrote sockets by raw system calls, which the Go scheduler was not told of. That [saved 5%](full-bitrate.md) in one pair of runs.
It cost a package of unsafe code, two ways to dial, and a rule that only a process with a frequent timer might use it, since the runtime's monitor could stay asleep.
It was to stay only if it saved a tenth of a gateway's CPU at real sizes.

One commit was built with and without it, and the two were run in turn for 20 s each, on four cores of a busy AMD EPYC. Workers never used it, so their CPU shows how fast the machine was in each run.

| Gateway cores | With | Without | Saved | Saved, scaled by workers' CPU |
|---|---|---|---|---|
| `full-bitrate`, 100 channels | 0.556; 0.505; 0.494 | 0.532; 0.530; 0.561 | 4% | 4% |
| `kestrel` at 8 KiB, 500 channels on two gateways, no faults | 0.725; 0.825; 0.793 | 0.872; 0.818; 0.811 | 6% | 4% |

No run lost a segment. In `kestrel` the p99 wait was 541, 535 and 106 ms with it, and 182, 76 and 373 without, which is the machine's noise.

Links keep two things that it did, through the standard library's `RawConn`: a write that does not wait, and a look at the clock before a frame with an expiry is written.

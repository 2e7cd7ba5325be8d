# Two recorders spool a segment only once it is overdue

## The problem

Gateways drop a segment 30 s after it is listed. P11 says that it reaches its recording though the store is down for ten minutes and a machine dies. So by then it must be in the store, or on two recorders' disks.

## The decision

The owner fetches each segment at once, and stores it from memory within 10 s. The backup follows the same feed, and fetches nothing. A segment that is not known to be stored after 15 s is overdue: both then write it to their own disks, the backup from the gateways. Neither depends on the other being alive.

Whichever has the next segment may store it. Nobody writes a gap, or ends a recording at a hole, while another recorder may hold what is missing. A silent one is waited for five minutes. A backup leaves a slow store to the owner, and a store that keeps failing is tried with one segment every 10 s.

Spool files are not synced. Another machine has a copy, and a torn file fails its hashes.

## Against always spooling

[The other design](custody-always-spool.patch) has both recorders fetch and spool every segment at once. These are runs of `recording-full-bitrate`: 60 channels of 5.8 Mbit/s, with both recorders on one core and everything else on three, of a shared AMD EPYC. The store and the spools were in memory, which favours always spooling.

| | No recorders | When overdue | Always |
|---|---|---|---|
| Recorders' cores | | 0.109; 0.115; 0.092 | 0.252; 0.239 |
| Channels of 6 Mbit/s for a core | | 535; 505; 620 | 230; 243 |
| A recorder's peak memory, MB | | 396; 396; 376 | 655; 665 |
| Gateways' cores | 0.53; 0.46; 0.46 | 0.53; 0.50; 0.46 | 0.55; 0.54 |
| The listing's p99.9, ms | 292; 121; 92 | 177; 107; 90 | 165; 134 |
| Bytes leave a gateway | | Once | Twice |
| Written to recorders' disks in calm | | Nothing | Every byte twice, or 9 GB/s for Kestrel |

Always spooling has 15 s more slack, and outlasts the loss of both gateways and the owner within those 15 s. P11 does not ask for that, and it costs over twice the CPU.

Each run has only 1,200 segments, and the machine's other load fell from 60 to 20 meanwhile, so the waits show no more than that the noise is larger than the effect. With recorders on the same four cores as the rest, p99.9 was 127 and 146 ms against 100 and 101. With 400 small channels it was 319 against 224, in one run each. MinIO over plain HTTP took the recorders 0.151 cores against a folder's 0.119, in one run.

Of a recorder's CPU, about a third is the write, a quarter the read from gateways with its TLS, and a tenth the hash. Pooling buffers was planned, and dropped: allocation is under 5%.

## How it is tested

`internal/recorder` runs real recorders and rosters on a simulated clock, with faults drawn from a seed: `go test ./internal/recorder -seeds 600`. Its first version passed a build with no backup recorder on 30 seeds, because a disk was seldom lost while it held anything. Faults are now aimed at the store's outages. The lab then found [two](../../bugs/recording/prefix-taken-for-a-pack.md) [bugs](../../bugs/recording/ignorance-taken-for-an-empty-spool.md) that it had not.

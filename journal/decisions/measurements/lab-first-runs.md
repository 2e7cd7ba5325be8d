# Scenarios that had never been run

Several targets had a scenario and no figure. Each was run, and each miss was traced. Unless it says otherwise, a figure is one run on virtual machines of AMD EPYC, with `settle_s=0`.

## `kestrel` on 32 cores

24 s of warm-up and 36 s of load, which is 108,000 segments. The host was shared, so the last column is how long the machine waited for it.

| Build | Incomplete | p50, p99 and p99.9, ms | Audit | Waited, s |
|---|---|---|---|---|
| `586289e` | 49,293, with 6,516 gaps | 5,810, ∞, ∞ | P2 once, P10 45 times | 323 |
| `97233e5` | 0 | 111, 857, 1,480 | Clean | 115 |
| | 0 | 69, 355, 582 | Clean | 26 |
| | 0 | 81, 456, 1,030 | Clean | 55 |
| The same, `kestrel-withhold` | 0 | 78, 463, 773 | Clean | 57 |

The old build had by far the worst host, so its row shows how it fails and not how often. The run takes 25 cores: gateways 12.1, the ledger 2.0, workers 7.3 and the audience 3.8.
The tail follows the host's wait, and is queueing: on the way to the worker, and in the listing. Only with withholders is it reruns.

## Smaller runs, on 8 cores

| Scenario | Result | Target |
|---|---|---|
| `kestrel-failover` with 750 channels | Nothing incomplete and no stall. p99.9 until listed was 1,050 ms, all of it in the windows where a gateway froze or was cut off | 1,000 ms: missed |
| `three-sites` | 110 ms at the median and 178 at p99.9, against 41 and 114 with no delay | 120 ms more: met |
| `sample-leak` | Both groups of guessers were checked as often as predicted | Met |

## Real ffmpeg 9

`real-video-freezes` had ten channels of 720p30 on 16 cores, which is 0.68 of what plain ffmpeg fitted. The builds ran in turn for 44 s.
`586289e` left 26, 30 and 29 of 220 segments incomplete. `50838d0` left none, with a p99 of 629, 469 and 562 ms, about half of the floor.
The target's load is 0.83, so the scenario now fits itself to that.

`sweep-worker-ffmpeg` at `50838d0`, on ten cores where plain ffmpeg fits about nine channels, for 28 s a point:

| Channels offered | 8 | 10 | 12 | 15 | 20 | 30 |
|---|---|---|---|---|---|---|
| Whole segments a second | 4.0 | 4.2 | 3.1 | 4.1 | 5.0 | 3.5 |
| Sends of a source | 1.19 | 1.46 | 2.12 | 1.44 | 1.28 | 1.26 |

No point had a gap. Just past the knee, a channel or two too many were admitted, workers declined up to 0.57 tasks for each job, and each was sent again. That took 20 s to settle.

## Shocks that combine, at real sizes

`site-lost` and `lost-while-withheld` met every target at once. `flood-on-lost-fleet` sent 12 segments of established channels away, and none once admission had been rewritten.
The worst was `backlog-on-full-links`, with 1, 34 and 0 gaps, and 23 to 102 incomplete segments of 840.

- A restarted gateway's channels landed unevenly, 11 on a link that fits 9. That gateway knew at once that its link was full, but trimmed only 5 s later. Until then it bought whole ladders whose copies took 3 s, and threw them away.
- It broke P10 in two runs of three. A gateway counted a sender's 3 s of silence from its last chunk, up to 250 ms before the stall began, and the first packets after a shared stall were dropped at the full queue. So a sender that was 2.5 s behind lost its segment.
  I first meant to give the audit its 500 ms of transit back. Making the gateway wait that much longer needed no allowance.

After both were changed it had 5 and 0 gaps and clean audits, and still 82 and 35 incomplete segments: the restarted gateway stays empty while the others trim.
Once a gateway referred channels to the emptiest of its peers, it had no gap, and 22 and 20 incomplete segments, of which 11 came too late for its target.

The small `narrow-gateways` showed the first of these in 25 s: 15 to 20 gaps in 28 segments, in four runs. Once the trim was prompt it had 0 to 3 in 22 runs, so its test allows 7.

## A skip that was not made

With a load average of 125 on 16 cores, five of eight small shocks missed their targets, and the lab itself ran 160 to 730 ms late. Every audit was clean.
Skipping the targets when the lab is that late would stop such failures. But a regression can itself make the lab late, so the tests stay as they are.

## The peak on 27 machines

`kestrel-real-size-peak` at `172e564` had 660 channels on 22 gateways. The lab lost one host's record: a worker was stopped just as another fault had started it, and died of the signal, which the lab took for an error.
My rehearsal had too few workers for two faults to meet. A failed fault now costs no record. The other 26 hosts give the first 100 s, and no clean audit, since the missing record makes false findings.

| Trouble | Gaps | Trimmed | Why |
|---|---|---|---|
| A gateway dies | 0 | 0 | |
| The largest operator is paused | 52 | 194 | One gateway had drawn three workers, all of that operator. It sent its encoders away after 3 s, and kept the segments that it held until they were gaps. The audit counts that against P10 |
| A site is lost, with the ledger's leader and the quorum intact | 0 | 60 | |
| Each ledger node restarts | 0 | 0 | |
| Three ledger nodes lose power for 3 s | 0 | 2 | The longest wait was 4 s |
| Gateways restart in turn, for the first 10 s | 0 | 123 | Channels never go back. They piled up ahead of the restarts, to 96 at one gateway against a mean of 30 |

The first cure for the paused operator let go of every segment at a gateway with no workers. `one-way` then broke P10 in three runs of three: a gateway that only cannot hear its workers has already bought the segment. It now lets go only of one that no worker was given.

## The last builds, on 32 cores

`half-kestrel` as its file has it, in turn, each build with its own lab and a process for each worker. No run had an incomplete segment, a stall or a finding.

| Build | p50, p99 and p99.9, ms | Gateway cores |
|---|---|---|
| `586289e` | 53.6, 147, 322; 52.2, 143, 259; 52.2, 142, 364 | 6.75; 5.90; 6.28 |
| `53ef638` | 48.4, 118, 213; 47.8, 115, 251; 49.6, 113, 212 | 6.97; 6.49; 6.48 |

The targets are 48, 131 and 218, and no run met all three. Gateways take 3 to 10% more CPU than the release's.

`kestrel` at `710f90d` had 24 s of warm-up and 26 s of load, which is 78,000 segments.

| Incomplete | p50, p99 and p99.9, ms | Audit |
|---|---|---|
| 3,577, all refused, with 27 cores in use | 177, ∞, ∞ | Clean |
| 0 | 63, 256, 431 | Clean |
| 0 | 63, 395, 859 | **P10, 112 times** |

Only the first finding was read, and the record was not kept. A gateway with no fault had all four results 215 ms after the last byte. Its publisher left it after 387 ms of silence, and another gateway began to buy at 537 ms.
So a gateway that stalls for about half a second can still lose a position that it has paid for. Three clean runs of `97233e5` are too few to say whether that is new.
`kestrel-failover` was not run at full size.

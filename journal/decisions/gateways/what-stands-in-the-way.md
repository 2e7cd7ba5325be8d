# A gateway's CPU: one regression, and seven trials that lost

**The problem.** `kestrel` is bound by CPU on 32 cores. Its gateways took 12.7 to 13 cores where `6ed46092` took 11.6, against a target of 8, and a bare relay's 6.5.
Cells, counts of viewers, demand and imported keys had joined a gateway's paths without a profile. **The target is missed.** At half that load the gateways are now within 4% of the release, and no lower. `kestrel` itself was not run again.

## The regression

Counts showed it, where the profile was too flat to. With 500 channels on two gateways, each gateway called the ledger 58 times a second, and the release's 29.

The proxy for other cells must find each sender's channel. It took any key that was not of the issued form for an imported one, and the search for a key that was never imported waits for a read of the ledger.
So each request of such a sender waited for one, and its gateway read the ledger every 30 ms. All the lab's keys are of that kind. Keys that `tombola` issues were spared.
The proxy now first compares the key with that of the channel it names. Calls are back at 28 a second, and the reads had been about 3% of a gateway's profile.

`half-kestrel` for 24 s on 32 quiet cores, in turn, with that fix:

| | p50, ms | p99 | p99.9 | Cores: gateways | Ledger |
|---|---|---|---|---|---|
| `6ed46092` | 41.1, 38.1, 37.4 | 203, 76, 75 | 347, 261, 203 | 7.39, 7.28, 6.84 | 2.38, 2.41, 2.29 |
| `d7a4420c` | 38.5, 38.9, 37.4 | 82, 81, 73 | 204, 219, 224 | 7.53, 7.51, 6.99 | 2.60, 2.56, 2.38 |

The 2 to 3% that is left has no one cause. A viewer's request, the scheduler's tick and the writes to workers each have up to a point more of the profile.

The same for 40 s, on a later commit and with no profiler. No segment was incomplete, and the audits were clean. The target for the wait is 35, 80 and 150 ms.

| | Held back, s | p50, ms | p99 | p99.9 | Cores: gateways | Ledger |
|---|---|---|---|---|---|---|
| `6ed46092` | 49, 22, 8 | 41.0, 37.8, 37.7 | 224, 87, 90 | 342, 196, 226 | 7.45, 6.89, 6.50 | 2.33, 2.27, 2.17 |
| `87a79faa` | 31, 11, 18 | 38.0, 37.9, 37.6 | 79, 77, 80 | 277, 211, 218 | 7.22, 6.90, 6.77 | 2.46, 2.35, 2.30 |

The ledger took 4 to 9% more in all six pairs. Its new periodic calls are a likely cause, but they were not timed.

## Where it goes

`perf` on one gateway in the last of those runs, where a segment took 4.7 ms. In the trials below it took 80 reads, 29 writes and about 19 sleeps.

| | Share, % |
|---|---|
| Reading from workers and other gateways. A quarter of it is checking receipts | 16 |
| `net/http`, its handlers, and reading chunks | 23 |
| The Go scheduler and its monitor: sleeping, waking and polling | 15 |
| The pipeline | 13 |
| Writing to workers, and signing their tickets | 12 |
| Our scheduler | 7 |
| The ledger's link | 3 |
| The collector's own threads | 2 to 3 |

## Each trial by itself

`half-kestrel` with a sixth gateway and its 600 channels, on 32 quiet cores, six runs. Each gateway had one trial, and they changed places after each run.
The first run is left out: the gateway that had the second change to the runtime carried half its load, and I did not find out why. The others are against the plain gateway of the same run.

| Trial | CPU, % | Sleeps a second | p99, ms |
|---|---|---|---|
| None | 1.49 to 1.55 cores | 4,900 to 6,000 | 142, 71, 84, 83, 78 |
| Two threads, not three: the governor lets each be 85% busy | **−8.0, −5.7, −5.4, −7.0, −7.8** | 3,000 to 3,800 | 149, 82, 88, 80, 81 |
| Go's runtime, changed to wake no thread for a lone hand-over | +1.2, +2.5, +4.3, +1.9, +0.6 | 4,700 to 5,800 | 107, 78, 76, 73, 84 |
| The same, nor for a new goroutine, nor to take over the polling | +1.8, +2.5, +2.8, +3.5, −0.3 | 4,500 to 5,500 | 149, 81, 85, 72, 80 |
| [Raw socket calls](socket-calls.md) | −0.8, +2.1, +2.6, +2.1, +0.3 | 4,800 to 5,700 | 106, 85, 80, 81, 81 |
| Four cores that nothing else runs on | −5.0, −5.2, −2.7, −4.7, −3.9 | 5,400 to 6,300 | 96, 83, 87, 79, 81 |

- **Two threads** added about half a millisecond to the median, and lengthened the p99 in four runs of five. It was timed only where cores are idle. Where they are scarce, two threads [nearly doubled the wait](fewer-messages.md). Not kept.
- **The two changes to the runtime** asked what a design with no hand-overs could gain in wakings, before building one. They gained nothing.
- **Cores of its own** asked how much is the fault of the lab, whose processes share all cores. It is a twentieth.

**[Workers gather their progress](what-stands-in-the-way.progress.patch)** in three of those runs: until the trailer, a small report goes with the link's next message or heartbeat. A gateway's reads fell by 14%.
The plain gateway took 1.55, 1.53 and 1.52 cores with it, and 1.55 and 1.49 without. Late reports look like slow workers, so the work ratio rose from 1.07 to 1.10, and the p99.9 from 185 and 201 ms to 271, 325 and 323. Not kept.

**[A segment's goroutines size their stacks in one step](what-stands-in-the-way.stack.patch).** Growing stacks fell from 1.7 and 2.1% of the profile to 0.8 and 1.2%, on a busy machine. The total moved by +2.3% and −0.2%. Not kept.

## What stands in the way

Eight cores are a third less than the release takes, and no row of the profile has a quarter. Taking away a seventh of the reads, or the wakings for hand-overs, or the other programs on its cores, gains 5% at most.
What is left is the number of things that a segment needs: ten chunks each way, eleven signatures, and 4.5 requests. Fewer chunks [lengthen the wait](fewer-messages.md), and the signatures are the proofs and the pay.
The Open that 95% of segments cost is about 2%, and it [keeps gaps on time](../../bugs/ledger/late-gaps.md).

The lab's own processes are as flat. In its workers, reading and writing links are a quarter, the Go scheduler a sixth, and signatures an eighth. In its audience, system calls are a third. Neither was changed.

**My wrong guess** was that a redesign without hand-overs would save the scheduler's 15%. Threads slept nearly as often without those wakings. Only fewer threads made them sleep less.

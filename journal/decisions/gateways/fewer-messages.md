# A gateway's cost: fewer messages lost, and memory won

**The problem.** Under `kestrel`, gateways took 12 to 13 cores, or 4.4 ms for a segment. A bare relay with the same messages and cryptography takes 1.8 to 2.0 ms. The target was 8 cores, or 2.7 ms, with no longer wait.
The plan was to send fewer and larger messages, and to wake less. **The target is missed:** a core now carries about 520 channels, where it carried 430 to 460.

## Where it goes

`perf` on one of two gateways with 400 channels each, and `kestrel`'s load on each link, on four busy cores of a virtual AMD EPYC. A segment took 4.0 ms, 29 writes, 77 reads, 600 allocations and 90 KB.
The rows overlap where it says so.

| | Share, % |
|---|---|
| Ten chunks: reading, following and writing each, and reading its progress | 25 |
| About 4.5 requests through `net/http`, with their handlers and writes | 22 |
| Six signatures checked, and five made | 9 |
| The scheduler | 9 |
| Sleeping, waking, and the runtime's monitor | 9 |
| The second copy and the ledger | 10 |
| Across those: system calls | 18 |
| Across those: allocating, collecting and growing stacks | 12 |

No function of ours has 1%. A signature check takes 1.7 times what it does in a loop, and code that follows pointers several times. So most of the cost is memory that has gone cold between messages.

## Each change by itself

All of `kestrel` on 32 quiet cores, three runs. Each of the ten gateways had one change, two had none, and they changed places between runs. The two without differed by 1 to 3%.

| Change | ms for a segment | Gain | Mean wait, ms | Kept |
|---|---|---|---|---|
| None | 4.73, 4.79, 4.63 | | 68, 62, 59 | |
| [Huge pages](huge-pages.md) | 4.35, 4.09, 4.28 | 10% | 66, 61, 60 | Yes |
| Two threads, where the governor gave 3 to 9 | 3.90, 4.07, 4.05 | 15% | **119, 112, 101** | Only with [more for each collection](cores-for-the-collector.md), and while two are 60% busy |
| The runtime's monitor sleeps 10 ms | 4.61, 4.51, 4.62 | 3% | 65, 63, 61 | No: one thread's timer slack needs a privilege |
| [Early chunks are followed together, every 10 ms](fewer-messages.batch.patch) | 4.54, 4.74, 4.61 | 2% | 64, 64, 59 | No |
| The same every 25 ms | 4.70, 4.68, 4.68 | 1% | 66, 62, 58 | No |
| Every 10 ms, and [they wait up to 100 ms for the link's next write](fewer-messages.gather.patch) | 4.59, 4.62, 4.56 | 3% | 71, 64, 62 | No |
| Profile-guided optimisation | 4.64, 4.98, 4.90 | None | 66, 62, 60 | No |

`0855db6f` took 4.46 and 4.38 ms in the two quiet runs between those. So the features since then had added about 7%.

These ran on four busy cores, with one build on each of two gateways, which then changed places.

| Change | CPU | Kept |
|---|---|---|
| Fewer allocations: codecs, a page's playlists, an output's small pieces and the mailbox's events. The fleet is summed up every 50 ms | −3.9%, −0.2% | Yes. "None" above has them |
| The program's code in huge pages too | +0.2%, −5.2% | No: the second also had a fifth fewer context switches, so it is not shown |

## Longer chunks

Seven chunks in place of ten saved perhaps 5%, in one noisy run. But a chunk's length is what a slow attempt costs, and what it takes to notice one. The lab's model, on a simulated clock, gives p50, p99 and p99.9 in ms:

| Longest chunk | `half-kestrel`, on two gateways | `uneven-slow-service` |
|---|---|---|
| **250 ms** | 31, 65, 211 | 263, 1,376, 2,262 |
| 400 ms | 32, 93, 239 | 530, 1,851, 2,788 |
| 600 ms | 34, 178, 435 | 706, 2,631, 4,133 |

## In all

`kestrel` for 60 s, in turn, on 32 cores whose host was very busy: they waited for it for 66, 209 and 275 s in the old build's runs, and 42, 183 and 110 s in the new one's. The builds differ by all of a release's changes.

| | Gateways' cores | Channels a core | Incomplete, of 180,000 | Median wait, ms |
|---|---|---|---|---|
| `0855db6f` | 12.7, 11.5, 11.7 | 464, 426, 438 | 3,588; 33,716; 26,749 | 225, 301, 620 |
| `7399c5f5` | 11.4, 11.6, 11.5 | 526, 515, 521 | 0; 15; 874 | 85, 132, 121 |

The old build's cores are low because it refused channels. On a quiet host it took 13.0 and 13.2, at 461 and 454 channels a core. The new one has had no quiet run of `kestrel`.

## What limits it now

The target leaves 0.7 ms above the relay, for `net/http`, the collector, the scheduler, the checks of video and the ledger's messages together. They take about 1.9.

- A path for viewers outside `net/http` [once saved 10%](gateway-cpu.md), and was removed because it could not see a viewer leave.
- The relay's own 1.9 ms is mostly its ten chunks, and those buy the wait.
- 95% of the lab's segments cost the ledger an Open, and the gateway 1%, because they end a moment before the date of their lease. Dating the lease earlier [makes gaps early](../../bugs/ledger/late-gaps.md). I tried it again before I had read that, and its test refused it.

## Wrong guesses

- **That wake-ups were the cost.** Three ways to share them gave 3% at most. The relay takes 1.83 and 2.00 ms with no hand-over between goroutines, and 1.86 and 1.92 with a mailbox and writers. So the hand-overs stay.
- **That a list of dead ends stays true.** Huge pages were on it. The heap had tripled since.
- **That four cores would show it.** There the governor could not go past four threads. Only the whole load showed it taking up to eleven after each collection, whose idle workers had made every thread look full.

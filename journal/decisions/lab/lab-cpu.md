# A cheaper lab

## The problem

`base` filled 6.4 of 8 cores, and 3.1 of them were the lab's: simulated workers 1.9, broadcasters and viewers 1.2.
So a shock that adds a fifth to the gateways' work starved the machine, and the run measured that.

## Where it goes

`perf` on the lab's own processes, as shares of each kind. Little of it is the lab's code: recording is under 1%, and the simulated cores 5%.

| Simulated workers, 2.6 to 3.3 ms a segment | A process each | Ten to a process |
|---|---|---|
| Going to sleep and waking: the runtime's scheduler, `epoll` and its monitor | 28% | 11% |
| Writing to links, nearly all of it the kernel's TCP | 15% | 16% |
| Reading them | 7% | 6% |
| Verifying four tickets, and signing four receipts | 8% | 13% |
| Parsing the source and making filler | 9% | 12% |

The first column is from a quarter of the load on busy cores, and the second from `base`. The rest is flat.
Broadcasters and viewers spend a third of their time in system calls, one for each chunk and two for each request, and no function of theirs has 3%.
So the floor is the number of messages, which is the product's: about eleven chunks a segment, each written, read, waited on and answered.

## What was tried

Machines differ, so the measure is the workers' CPU over the gateways' in the same run. One run of `base` each, on 8 cores.

| Change | Workers over gateways | |
|---|---|---|
| A process for each worker | 0.76 | |
| Ten to a process | 0.62 | Kept. It saves 0.4 of 6.4 cores |
| Forty | 0.57 | Not kept: a process that wants a third of a core may be starved whole, and forty workers would stall together |
| Collecting at five times the live heap, on top of ten | | Kept. The collector was 4% of their profile. Not timed alone |
| No timer for frames that end no chunk | | Dropped unmeasured: a source of 8 KiB already has only as many frames as chunks |
| One fewer `poll` before each write, in the real worker | | Not done: 3% of a simulated worker, and nothing beside a real one's ffmpeg |

A worker that a fault, a link or a CPU budget names keeps its own process, and so does every cheat and referee. The plan says which those are before the run.
In `kestrel` that is a fifth of them. With `workers_per_process: 1` the lab is as it was.

I feared that shared processes would be starved together, and be taken for stalled workers. With the machine squeezed to four cores,
0.1 and 0.7% of tasks were cancelled with a process each, and 0.2 and 0.0% with ten to a process. The workers took 1.39 and 1.08 cores.

## What the lab alone does to a shock

One build of the product, on 7 cores for 25 s, twice each way. The runs were on different machines.

| | A process each | Ten to a process |
|---|---|---|
| `gateway-lost`: incomplete; median wait, ms | 0 and 54; 65 and 416 | 0 and 0; 45 and 90 |
| Its p99.9 until listed, ms | 2,220 and ∞ | 2,260 and 1,840 |
| `starved`: segments taken | 57 and 47% | 47 and 70% |
| Its gaps | None | None |

So the cheaper lab moves the edge at which a machine starves by about a fifteenth, and may turn a run that stood on that edge. It does not shorten a takeover, and the spread between machines is larger than its effect on `starved`.
A comparison with an older build and its own lab should set `workers_per_process: 1`.

## A mistake: real sizes

I measured only at 8 KiB, and made both changes the default at every size. An hour later `full-bitrate-rtmp` on three cores broke P8 43 and 145 times, and P10.
Its 16 workers were in two processes of one thread. In the cold start those grew to 6 and 7 GB, and took 1.3 to 1.85 cores between them while the gateways took 0.6.
Workers were silent for 2 to 5 s, gateways ended their links for an unanswered cancel, and the results that followed were void.
Both changes now apply only where every source is under 64 KB. Runs at real sizes between `24a3454` and `21dba48` have shared processes.

# Unit tests that no slow machine can fail, and a shorter suite

## The problem

`make test` took 827 s on 32 cores, and one unit test failed in it because the machine was crowded. Earlier, a test of the segment store had done the same.
Many unit tests ran real nodes, whose timeouts of 200 to 500 ms the race detector and nine other packages could set off.

## Finding them

| Way | Cost | Found |
|---|---|---|
| Repeat the packages under the race detector, on cores that were 4 to 10 times oversubscribed | 7 minutes a round | Two tests of `playlink`, each once. The first was a real hole: a held-up echo let a stale listing through |
| Stop the test's process at random, for up to 0.6 or 1.5 s, with `go test -exec` | No CPU | Two tests of `playlink`, two of `ledger`, and one of `worker`, which was a real fault: a forking child kept a folder's lock |
| Read every sleep and timeout | Reading | Three of `transport`, two of the lab's shaper and four of its players, none of which had failed yet |

Stopping a whole process is kinder than crowding it, since all of its nodes wake together. It never failed the segment store, which crowding had.

## Fixing them

| Option | Result |
|---|---|
| Longer timeouts in the product, for tests | Not tried. The tests are about those timeouts |
| Run fewer packages at once | It makes a failure rarer, and the suite longer |
| **`testing/synctest`, with connections in memory** | Taken for Raft, the segment store, the playlist link, webhooks and the lab's players. No assertion changed |
| Wait for the event | Taken where a test needs a real socket, as for the kernel's count of bytes |

`simnet` needs one seam in the product, the function with which a link dials. Pebble runs under the simulated clock unchanged, since time waits for a sync.
A node that abandons its store, as on a full disk, leaves goroutines behind, so that one test keeps the real clock.
Raft's largest command had failed under the race detector and was run without it. It now passes with it.

A simulated second is not free. Readers that never pause run as often as the network's delay allows, so one test became slower than it was on the real clock.
The delay is 500 µs, where 100 was tried first.

The ledger's test of a thousand calls had a limit of 20 s, and took 18.7 on a crowded machine. It guards against a deadlock, so it now has only the package's bound on a hang.

Property tests drew a new seed at each run, so a rare counterexample could fail an unrelated commit. Thirty runs' worth of each found none. CI now fixes the seed, and `make test` does not.
The simulated clock has a flaw of its own: nodes that start together tick in step. Raft's survivors then split their vote about one time in five, and one run in 800 split it four times over and outlasted a helper's patience.

## Where the time went

The run was on 24 crowded cores, with its CPU sampled every 5 s. The times are from a quiet run on 32.

| Part | Time, s | Cores in use | Now |
|---|---|---|---|
| Linters, and the build for the race detector | 60 | 3 to 4 | The linters run beside the unit tests, at the lowest priority |
| Unit tests | 130 | 7 to 14, then 1 to 2 while `worker/engine` ended alone | The longest start first. Those with no real clock have the lowest priority |
| The two simulations | 55 | | Beside the unit tests, at the lowest priority |
| `e2e` | 263 | 6 to 18 | Unchanged, and alone |
| `e2e/lab` | 140 | 15, then 1 to 5 for a minute | Beside the next two |
| `e2e/linearizable`, `e2e/promises` | 136 | 6 to 14, mostly compiling broken builds | |

All four `e2e` packages at once would take about 280 s, but would peak near 32 cores with real deadlines running. That was not tried.
The lab's shocks have speed targets, so they come first in their package, when only the linearizability test is beside them.

## Two cores

Nothing had to be skipped or changed. With one timed package at a time, and the rest at the lowest priority, the linters and unit tests took 15 minutes, from a warm build cache. `e2e` runs one test at a time there, and had done 146 of its 152 in 36 minutes.
The whole takes about 80 minutes, by the sum of its parts.

Running two light tests at once was weighed and not built. An idle network with the builtin engine takes 0.4 to 0.5 cores, and a test with a browser 0.7 to 1.5, so it would save about 12 minutes.
But a gateway now refuses channels by the machine's use, so one test's burst could fail another.

Two of the console's tests failed in a later pass there, but not for lack of cores. They waited for a healthy network, and the machine's own disk had under 10 GiB free, which the console rightly calls a risk.
Broken builds had grown Go's build cache to 48 GB. The tests now leave that one alert out.

## The race detector crashed

One full run died inside the race detector, in a test of `playlink` on the simulated clock. Go keeps one race context for all of a bubble's timers, and a channel's timer can fire on whichever thread looks at it, so two threads can use that context at once.
That cause is from reading the runtime; the crash was seen once. Packages with many such goroutines now run on one thread, where it cannot happen. The price is that they try fewer interleavings.

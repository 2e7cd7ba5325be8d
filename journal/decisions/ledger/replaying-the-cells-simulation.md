# The cells' simulation replays a seed exactly, on a runtime whose chances are fixed

Code: `internal/ledger/cell/sim`, in `player_test.go` and `stories_test.go`, and `internal/testutil/replay`. [The simulation](simulating-cells.md) has what it tests.

## The problem

A seed fixed the faults, but not the run. About one run in 5,000 failed, so CI could fail on a commit that had passed, and five bugs were read from one story each.
Each planted fault named a seed that caught it in some of its runs, and was played up to 1,000 times. Any change to the plans needed a new search of thousands of runs. One fault was never caught.

## Where the chance came from

| Source | Now |
|---|---|
| Timers that are due at one instant: `synctest` shuffles them on purpose | A counter of the bubble's own |
| The ready cases of a `select` | The same |
| The seed of each map, where an iteration starts, and the process's hash key | A function of the simulated time, and constants |
| Several threads | One process for each seed, with one thread |
| A goroutine that runs for 10 ms goes to the back of the queue | No time slices |
| The collector stops a goroutine in the same way | It runs every 20 simulated seconds, while all goroutines wait |
| The runtime's own goroutines jump the queue, and the global queue has a turn every 61 | Neither |
| The race detector shuffles the queue | It does not, so a seed is the same run with and without it |
| A mutex changes its rules after a real millisecond | It has no clock |
| `crypto/rand`, and `math/rand/v2` | `testing/cryptotest`, and a counter |
| A map whose keys are pointers is ordered by addresses | The payer's `takeVoids` ranged over one. It now takes the books that are drawn first, which is also the better order |
| So are a context's children, which it cancels in that order | In the order of their making |

I had listed all but the last two by reading. `TestASeedReplaysExactly` found the first at its first run, in one seed of eight: two runs first differed at entry 902, in the order of a report's voids.
I then took its eight seeds for proof, and was wrong: 9 of 60 differed, by the second. A map of up to eight keys is in the order of insertion, which hid it. Logging each throw of the dice with its caller showed two goroutines that changed places. With the cure, 80 of 80 replay.
The test compares the story, the counts, and a hash of every entry that the money group or a cell commits, with its time. If new code ranges over a map of pointers, it may fail by chance until that is mended.

## The options

| Option | Why not |
|---|---|
| A model on one goroutine | It would replace the gateway's registry and payer, where three of the first four bugs were |
| Give each sleep and message an instant of its own | It does nothing for `select`, maps, or goroutines that one channel wakes |
| Compile for WebAssembly, which has one thread and takes its chance from the host | It needs a runtime for that as a dependency, and has no race detector. Not built |
| **Compile the tests with an overlay that changes fifteen lines of Go's runtime and library** | Chosen. The planted faults were built that way already |

Each edit must match exactly once, so a Go that has moved a line fails the build and names it. Go refuses an overlay of a toolchain that it has downloaded by itself, so these tests need an installed one.

## Planted faults

Exact replay makes a seed worth less, not more: any change to the code gives each seed another run. So no fault names a seed. Each names a plan, and the test plays seeds until one catches it.
That needs plans in which a catch is common. Of 40 seeds with faults at random, twelve of the nineteen were caught by five or fewer. So there are eight short stories, which put the needed events in order and leave the rest to the seed.

| Fault | At random, of 40 | In its story |
|---|---|---|
| A restore reuses positions | 1 | 14 of 16 |
| Another gateway's failed check is ignored | 0 | 5 of 16 |
| Books stay open though rounds may go on | 1 | 4 of 16 |
| An entry of the cell's counts twice | 1 | 7 of 16 |
| The cell ignores the money group's bans | 0 | 16 of 16 |
| The cell gives leases below its floor | 2 | 5 of 12 |
| The cell does not wait for its leases | 1 | 16 of 16 |
| A move loses the playlist | 4 | 16 of 16 |
| Staff do not wait for a lost cell's gateways | 0 | 24 of 24 |
| A lost cell's verdicts and orders are left out | 5 | 16 of 16 |
| A lost cell's books and tickets are left out | 0 | 21 of 24 |
| A restore tells workers the seeds | 1 | 15 of 16 |
| A takedown overlooks a cell that has not heard of a restore | Never caught | 13 of 16 |

The other seven were caught by 8 to 34 of 40. `-count-catches` prints these figures. The stories also run without a fault, and 20 seeds of each broke nothing.

Two wrong guesses. I took two stories for weak, at 1 of 16, when they broke another promise first, and the oracle kept only the first violation. It now keeps one for each promise.
And I expected a takedown under a cut to catch leases below the floor. It caught none, since such a takedown is never confirmed. The gateways must be away while it is.

## What it costs

The first run compiles the standard library again, which took 53 s on four cores, and as much again with the race detector. So the simulation has left `make test`, and runs in `make test-system`.
A seed takes 0.5 to 0.9 s of CPU with its process. The race detector sees one order of goroutines for each seed, as it did on one thread.
A bug that is left still fails one run in thousands, but the same commit now gives the same result, so it shows before CI does.

# Two tiers of tests

## The problem

`make test` installed packages as root, pinned each test to cores of its own, and by its table of costs would take about 170 minutes on two cores.
`make quick` ran the unit tests, but 75 or more of them needed ffmpeg or Node, and a few hundred ran real nodes against real deadlines.
So a newcomer with a laptop had no command that was sure to pass.

## Options

| Option | Verdict |
|---|---|
| Sort by package | `ingest`, `ledger` and `worker` have both simulations and real sockets. Their simulations would leave the fast tier |
| A build tag on files | Tests share helpers across files, so most files would have to be split. Vet and lint would need both tags |
| A list of names in the Makefile | It goes stale without a sign |
| **`go test -short`, and `tier.System` in the helpers that start a real node or run ffmpeg** | Chosen. A new test that uses such a helper sorts itself |

`make test-system` is the old `make test`, whole. It repeats the fast tier, mostly under the race detector. That costs CI about two minutes,
and means that a test which moves to the slow tier can never end up in neither.

## How the fast tier was checked

It ran as a user without privileges, with only Go, a C compiler and a shell's basic tools on the `PATH`. In one run each test program was also stopped for 1.5 s at a time:
first after 10 ms, then at doubling intervals up to 4 s. No test failed for lateness. Those that failed needed ffmpeg, and have moved.

| Run | Cores | Time |
|---|---|---|
| `make test`, warm build cache, no cached results | 2 | 7 min 16 s |

**What went wrong.**

- A skip inside `sync.OnceValue` panics, since the skip ends the goroutine. `tier.System` must come before it.
- A test that is marked as a known bug runs in a child process, which did not get `-short`. It does now, and its skip is passed up.
- `TestAPanicEndsTheProcessWithItsStack` failed by chance on two busy cores. An HTTP/2 server resets the stream before it logs the panic, so the child could exit first. It now waits.

## Left to do

The fast tier's tests of real processes send no video, because every test that does has the product's 6 s in it. Whole networks in one process, on a simulated clock, would bring those in. [They came later](whole-networks-in-one-process.md).

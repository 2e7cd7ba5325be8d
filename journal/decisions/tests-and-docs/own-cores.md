# Each timed test gets cores of its own

Code: `tools/testrun`, and the `Makefile`.

## The problem

`make test` took 14 to 22 minutes on 32 cores, and often failed by chance. It had three stages in a row, of 338, 348 and 160 s on an idle machine. They could not overlap, because tests with real deadlines of 80 to 300 ms shared every core with compilers and simulations.
One panic also ended its whole package, and the stages after it never ran.

Timing every test in a process of its own showed how much of that was waiting. The 351 timed jobs took 5,770 s in all, and used 4,120 s of CPU. Most tests of real processes use a quarter to a half of one core.

## Options

| Option | Result |
|---|---|
| Raise `-parallel` | Not tried again. [It brought the failures](test-suite.md), since bursts land on every network |
| Pin each network from inside the test | Not built. It misses the encoders, browsers and workers that tests start in other ways, and a panic still ends the package |
| A process for each test, on three cores, in any order | 667 s for the timed tests alone, with compiling |
| The same on two cores unless it needs more, longest first, and lint and simulations at idle priority beside them | 593 s for everything |
| One core for the lightest | Not tried. By their times it would save about 30 s, and two cores is the least that the suite is written for |

The fourth was chosen. Both figures are single runs, on a machine where other work kept the load between 40 and 100.
The timed tests also keep their files in `/dev/shm`, since a stalled disk looks like an outage of the ledger. A kill never lost unsynced writes, so no test became weaker. The tests of power loss have a file system of their own.

A table gives each test's cores and seconds. It only orders and splits the work: a test with no row still runs, and so does a subtest whose siblings have rows. `TestEveryTestRunsExactlyOnce` holds the plan to that.

## Wrong guesses

- That pinned tests would need an idle machine all the same. In the first run 350 of 351 jobs passed beside that load, and the one failure was a real hang of the player.
- That the broken builds had to be compiled ahead. Each compiles on its own job's cores, before its scenario starts, and disturbs nobody.

## What limits it

Cores are reserved, not used: the table adds up to about 13,000 core-seconds, or 410 s on 32 cores, and compiling takes another 50.
One job sent 34 kinds of input in turn. It took 210 s, and 589 when its three cores were crowded, so each input now has a row.

## Failures by chance that remained

Three came from the lottery, once the fund made it matter who wins.

| Test | Cause | Now |
|---|---|---|
| Two of the fund's | Their source filled 187 of a book of 498 | It fills the book |
| `TestConsoleBlamesWhoeverFailedAndKnowsWhoRunsDryFirst`, once in six runs | A killed gateway's ticket won, so the empty fund owed it and rightly raised an alert | Its network has a filled fund, as the deployment guide's does |

Two more each failed once in eight runs, and were the tests' own faults.

- The test of handshakes' turns looked at a queue at the simulated instant in which its last timer fired. It now waits for that timer.
- `TestMoneyUnderFaults` ended with "Unknown": its search ran out of its two minutes. After an outage, 23 draws had one window of 5 s, and the search had placed them all before calls that were told "early". Each draw now starts no sooner than such a call. That only removes orders, so it is no less strict, and the same history is then found linearizable in 0.27 s.

## Later failures by chance

| Test | Cause | Change |
|---|---|---|
| `TestGatewayThatWasTakenOverListsNothingUnchecked` | A check that the paused gateway had sent reached its engine late, and was caught by the hold meant for the other gateway. With that delay forced, 4 runs of 24 failed | The second hold spares the first gateway: 0 of 24 |
| `internal/gateway/fleet` | Go's race detector crashed in a simulated test on several threads | Those tests use one thread |
| `TestARulingThatOnlyItsRefereeStillHasIsFiledAgain` | [The product's fault](../../bugs/checks/ruling-filed-again-to-a-majority.md) | |

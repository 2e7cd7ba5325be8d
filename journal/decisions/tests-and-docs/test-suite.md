# A suite that passes every time

Replaced in part by [own-cores](own-cores.md).

Code: `Makefile`, and `TestMain` in `e2e` and `e2e/lab`.

## The problem

`make test` took 14.5 minutes on 32 cores, most of them idle. Then four of the worker's unit tests failed in one run, after many that had passed.

## The four failures

Three had a `Progress` where they expected a `Result`. The first guess was a slow sync of the ticket log, but one was a referee's, which has no log.
The message itself gave the cause: a part of exactly 8,192 bytes, which a worker sends only on a link that has backed up for 300 ms.
The test had not been given a core to read with. Three copies of the package on one core failed all four tests, and a fifth.

| Option | Result |
|---|---|
| Have the tests join the parts | They would also have to accept any credit, since a narrow link offers less |
| Give the tests a link that is always ready | Every assertion stays exact. `narrow` and the transport's tests try the real link |

The second was chosen. The fourth test opened its full link before all three results were waiting for it, so it now waits for them.

## Finding the rest

All packages ran with `GOMAXPROCS` at 2 and at 32. Then those that use real time ran as three copies on four shared cores. That found these.

| Test | Cause | Fix |
|---|---|---|
| Empty folders never become a cluster | `require.Never` leaves a call running, which raced with the cleanup | Poll on the test's goroutine |
| A released folder opens | It took a port from the system and let it go, and something else got it | `cluster.FreeAddress` takes one that the system never hands out |
| Three tests of leases | They set the leader's table, and a stall of 400 ms elects another | One node. The table is the leader's alone |
| The largest Raft command | Heartbeats wait behind its 8 MiB. If that takes over 400 ms there is an election, and each retry does the same | The test runs alone. The weakness remains for so large a command on a slow link |

`narrow` was suspected of rare failures, so it ran 120 times at load averages of 80 to 150. It failed 35 times. The 34 of one batch all had the lab
itself behind, by 27 ms to 3 s at p99, and were nearly all publishers that left a silent gateway. The other was 188 ms behind, and had a task that was
read a second after its link had room again. TCP may still have been backing off. That is not shown, so the audit does not excuse it.

The other 13 scenarios of `e2e/promises` passed 104 of 104 runs at load averages of 40 to 95. At 150, seven failed in one pass of three.
So the suite's own bursts are the danger, and it now keeps them apart from the tests that have deadlines.

- Unit packages are compiled first, and then about one runs for every four cores. Before, 32 ran beside the compiler.
- Broken builds compile at the lowest priority, and the true build's scenarios run after them.

## The time

`e2e/lab` ran its scenarios one after another, and one test in `e2e` sent 34 inputs in turn, for 198 s. Both now have a network for every three cores,
so two cores still run one at a time. Running whole packages side by side, or lint beside the tests, would save about two minutes more. It would also bring the bursts back.

# The test of a publisher that hangs up failed once

`TestPublisherThatStopsPaysForWhatItSentAndLeavesAGap/hangs_up` failed once in an earlier full run, and its output was not kept. So the cause below is one that makes it fail, and not certainly the one that did.

**What did not show it.** About 30 runs on four shared cores, 16 on one core beside two busy loops, and 100 on two cores of a machine with a load of 100, all passed.

**Cause.** The test's workers run inside the test's process, beside a dozen other tests. If that process is held up for 240 ms, the gateway rightly takes their tasks away and starts them again.
The test assumed that this never happens: it took the first attempt's trailer, required exactly four first runs, and stopped waiting as soon as the cancelled attempts had answered.
With the workers kept silent on purpose it failed at once. It then failed in 3 of 10 runs for a second reason: a job that had drawn a spot check is left to its referee, and has no worker's receipt. The gateway paid correctly throughout.

**Fix.** The helpers that this test shares with six others now follow the attempts that had the trailer. They allow a second start, or a job that only a referee made, only if the gateway counted a silent worker. With none, they require what they did before. The sums of money are required exactly in either case.

**Test.** The new case `leaves_as_its_workers_stall` has the stall in every run.

Reading gave two other candidates. One is below. And tickets were once replaced where the test expected them to be cut down; they are now [always cut down](../payments/refused-with-third-unspent.md).

## A gap that was 0.9 ms early

A later full run failed the test's lower bound on the gap's time, by 0.9 ms. The ledger knows a gateway's clock only between two bounds, and takes the one that makes a segment older: 3 ms of rounding, and the delay of an echo.
It must, or a gap could be late, which P2 forbids. So no correct build keeps a bound that allows no error. The test had passed because showing a gap took longer than that, until [gaps were made on time](../ledger/late-gaps.md).

The bound now allows 20 ms. The one fault that it has caught made gaps 100 ms early. On a simulated clock, `TestAReadAtTheDeadlineShowsTheGap` now also requires that there is no gap 10 ms before.

# The test of a publisher that hangs up failed once, and the cause is not known

`TestPublisherThatStopsPaysForWhatItSentAndLeavesAGap/hangs_up` failed once in an earlier full run, and its output was not kept.

A model-run attempt to repeat it used the same code. About 30 runs on four shared cores passed, and so did 16 on one core beside two busy loops.

Reading gave three candidates, and none is shown:

- A worker that is silent for 240 ms on a busy machine loses its tasks. The test requires exactly four first runs, and a closed segment's tasks are not replaced.
- The test allows the gap to be 125 ms early. The gateway's and the ledger's readings of each other's clocks both err toward an earlier deadline, by a round trip.
- A closed segment's tickets were replaced, or cut down if no book had room, and the test accepted only the first. Tickets are now [always cut down](refused-with-third-unspent.md), and the test checks that.

A hang-up also [no longer closes its segment at once](bought-twice-after-a-reset.md), so this case now takes the same path as a silent sender. If it fails again, keep the output.

# A leader whose log was not read stopped the network

Found by a model-run test of the operator's tools, which paused the reader of a ledger node's standard error, as journald pauses when its disk hangs.

## How it showed

Once the pipe was full, after 224 fundings, every segment became a gap and every command timed out. The node kept the lead, and `status` said only "degraded".

## The cause

Each node wrote its log straight to standard error, on whatever goroutine logged. The ledger logs each change inside `Apply`, with the machine locked, while Raft's heartbeats go on from another goroutine.
Gateways and referees log under their locks too, and a panic wrote its report before it ended the process.

## The fix

All of these go through one spool. A line waits up to 20 ms for the reader, and only if no other is waiting. Past 1 MiB, lines are dropped and counted. A process that ends waits 2 s for the rest.

The first form never waited. But then a line could be missing from a healthy log just after the answer that it explains, or be lost to a kill.
The next form was set up by the commands that run nodes. A model-run attempt to break it found that the API still wrote past it, and that a node which had failed waited for ever to print why. Now the program's `main` sets it up for every command.
Handing the lead on when an applier stands still was the other cure. It would not have helped gateways, or a ledger of one node, and nothing else in `Apply` waits for another process.

## Test

`TestNodesGoOnThoughNobodyReadsTheirLogs`, in `e2e`, and `TestAReaderThatStallsLosesOnlyWhatDoesNotFitAndIsTold`, in `internal/process/spool`.

## Cost

Up to 2 MiB of memory while the reader is stalled, and lines past that are lost. The change log is a file of its own, and loses none.

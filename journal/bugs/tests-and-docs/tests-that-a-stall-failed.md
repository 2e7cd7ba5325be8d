# Tests that a stall of the host could fail

**Found by** full runs that failed now and then, and by `tools/testrun -freeze 1s`, which was written for this. It stops all of a test's processes about every 15 s. Three of seven suspect tests failed at its first try.

| Test | Cause | Now |
|---|---|---|
| `TestAPublisherOfWholeSegmentsLeavesAGatewayThatStuttersAndComesBack`, `TestTheCacheAndTheBalancerTakeViewersOffAGatewayThatStutters` | After a freeze of 1 s every gateway counts as slow for 37 s. Meanwhile none is avoided and none takes a channel back, and a sender asks only every 45 s. Two such waits outlasted the test's 90 s | The tests' process watches for stalls, and a wait's 90 s count from the last one, up to six minutes in all. On a calm host nothing changes |
| `TestAnEncodersChannelLeavesAGatewayThatStuttersAndComesBack` | It took whichever gateway carried the channel for its first. After a stall that can be a stand-in, to which it never returns | It works out the first, as the ingest process does |
| `TestAnyGatewayServesAnyChannelAndACellsLossStopsNoOther` | The ledger stops placing channels in a dead cell after four rounds, which is 8 s. The test counted on three channels' next segments to take that long, and they can take 6 s | It waits for the rounds |

No assertion changed. The runner also prints any stall of the whole machine beside a failure. It excuses none, and runs nothing again.

**A wrong guess.** I first blamed the product: a gateway that wakes first might hear that its peers are steady, before their own timers have run. But a request already makes a gateway measure afresh.

## A refund that fell due between two reads

`TestRestoresThatANodeMissesLoseNothing` failed once on starved cores: after a restore, its account was owed 244 more. Nobody charges that test's prizes, so the fund owes each 10 s after its draw. On a quick machine the test is over by then. It now waits for those refunds before it notes what is confirmed, as it did for withdrawals.

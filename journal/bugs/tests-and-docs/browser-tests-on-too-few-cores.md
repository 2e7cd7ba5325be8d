# Tests of browsers and restreams that failed by chance

Found by running them on shared cores, and while all their processes were frozen for 1 s now and then.

| Test | Cause | Now |
|---|---|---|
| Many that open a browser | The test runner counts only the CPU of processes that a test waits for. A browser's was missing, so 64 of them had two cores | All have four |
| `TestPlayersShowTheSlateAndThenTheStreamer`, and two like it | A second browser started just as the stock players did, and Chromium's own player does not outlast a slow start | That browser opens first |
| Those that want a stock player to have shown a given second | A page that is held up for a second does not see it | The page credits as many seconds as it was held up for |
| `TestBrowsersPlayBehindTheCacheAndLearnOfNoGateway` | It required that one gateway had served all segments. The cache now rightly leaves one that stalls | It requires that of one stretch of play, in three tries |
| `TestRestreamsGetEveryFrameThroughAReconnectAndAGatewaysDeath` | MediaMTX's recorder started afresh 3 s before the end, and left a file with no picture. The test also ended the broadcast while its last segment could be on its way | MediaMTX must have the end, or what came 7 s before. The test's own receiver must still have every picture |

**Left as they are.** The tests of a gateway that stutters fail if the whole machine freezes every 12 s, since no gateway is then slower than the others. One freeze can fail `TestAnEncodersChannelLeavesAGatewayThatStuttersAndComesBack`, by moving its channel before the stutter does.

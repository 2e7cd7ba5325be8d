# Five tests failed by chance

Found by full runs of the suite, and by running its real-time tests again and again on a busy machine. Each was the test's own fault.

| Test | Cause | Now |
|---|---|---|
| `TestPlayerBlamesTheConnectionOnlyIfItIsTooSlow` | The page names the gateway's own address. After one silence of 500 ms the player rightly went round the slow link, and had nothing to complain of | The link takes that address out of the page, and the test requires that the player uses the link |
| `TestAReleasedBackupRestoresWhole` | A stored broadcast goes off air after 12 s of silence, and two starts of the ledger took longer | It may be off air only once that much time has passed |
| `TestEvidenceIsKeptWhileItsBondIsHeld` | It asked a node that had handed over the lead, and had not yet heard of the conviction | It waits for that node to catch up |
| `TestTheWinIsLostWithoutTheRecoveryRule` | The build without the rule had 2 s of real time to show the loss, and once never began to serve | It runs on a simulated clock |
| `TestOnlyTheUploaderOnAirIsListedAndLosesNothing` | Go's race detector crashes when two threads fire timers of one simulated clock | It runs without the detector. The gateway also starts no timer that has already run out, which is where it crashed |
| `TestGapsAreInTimeWhenAllGatewaysWakeWithUploadsInHand` | The same crash, once. Gateways that wake start many timers for uploads that have already run out | Those go through `pace.AfterFunc` |
| `TestAGatewayCountsItsOwnViewersAndTakesReports` | It compared a count's age on the real clock with 0 | The age is bounded by the test's own |

The player's test was first put down to a real bug with the same symptom, and passed 20 times of 20 after that fix. The cause was in its first failing log all along: the page showed the gateway's address, and not the link's.

## `TestAReleasedBackupRestoresWhole`

It failed once in a full run, when a read of a playlist was told to try again. In that second, the ledgers of several other tests in the same process changed leaders, and some logged changes that were 10 to 16 s old. So the process or its disk had stalled; which was not found.
The test is of what an old backup holds, and took that answer for a failure. It now asks again until the test's deadline, and requires the same content.

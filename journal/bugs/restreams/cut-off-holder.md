# A gateway that was cut off kept its restream from the next, and announced it as idle

**Found by** outside tests. The service had no video for 26 s. After a cut of 25 s, a live restream's last event was `restream.idle`.

**Cause.** The lease was looked at only before a segment. Reads that failed counted as a silent playlist.

**Fix.** [The lease covers every frame and event](../../decisions/gateways/restream-leases-that-run-out.md), and only an answer of the playlist group makes a restream idle. The service has video again after 4 s.

**Tests.** `TestAGatewayThatWasCutOffSendsAndReportsNothingStale`, `TestAnOutageOfTheLedgerMovesNoRestream`, `TestABroadcastThatEndsInALongOutageIsReportedIdleAfterIt`, `TestAnEarlierHolderDoesNotTakeBackALeaseThatItsSuccessorHasReleased`.

**Cost.** Two more reads of the playlist for each broadcast. A lock and a look at the clock for each frame.

# A loss got no gap if no recorder ran for over an hour

A reading of the code found it.

**Cause.** After a time with no recorder, a node named the channels of the last hour only, to bound that feed.

**Fix.** It names those of the whole break, 2,000 at a time, and also those whose recording was turned off in it.

**Test.** `TestABroadcastGetsItsGapsThoughNoRecorderRunsForHours`.

**Cost.** The gaps of 100,000 channels take 25 minutes to appear.

## Two more cases

- A ledger node that restarted during the break looked back only one hour. Further back, dates could not say what was to be recorded.
- Before a channel's first recording, only the newest broadcast's start was known.

[The recording log](../../decisions/recording/recording-log.md) gives both. A node that starts names every channel that has ever listed something to record, and a recording begins where its stretch does.

**Tests.** `TestAMissedBroadcastGetsItsGapsThoughTheLedgerRestartsHoursLater`, `TestEveryMissedBroadcastBeforeAChannelsFirstRecordingGetsItsGaps`.

**Cost.** After a restart of the node that feeds them, recorders read the newest head of every such channel, about 70 a second.

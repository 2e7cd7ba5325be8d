# A loss got no gap if no recorder ran for over an hour

A reading of the code found it. It is mended in part.

**Cause.** After a time with no recorder, a node named the channels of the last hour only, to bound that feed.

**Fix.** It names those of the whole break, 2,000 at a time, and also those whose recording was turned off in it.

**Test.** `TestABroadcastGetsItsGapsThoughNoRecorderRunsForHours`.

**Cost.** The gaps of 100,000 channels take 25 minutes to appear.

## What is left

Each has a test that is marked as failing.

- A ledger node that restarts during the break looks back one hour from its start. Looking back without limit was considered. But the date at which recording was turned on is mapped onto a clock that stands still in outages, so over months, broadcasts that were never to be recorded would be announced as lost.
- Before a channel's first recording, only the newest broadcast's start is known.

Both need the playlist group to keep the position at which recording was turned on.

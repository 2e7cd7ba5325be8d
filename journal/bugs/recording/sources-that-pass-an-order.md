# Four ways for a source to pass an order

| Way | Found by | Fix | Test |
|---|---|---|---|
| A sender began while its account was suspended, and that was lifted before a recorder judged its sources. The lifting had no date | A review | An account has the periods of its last 16 suspensions | `TestNoStretchOfRecordingCoversASuspension` |
| A publisher states its sources' ages, so it could date all of its video before an `end` or a suspension, for 49 days | A review | A source that is said to be over ten minutes old is refused. An honest sender gives up after five | `TestAGatewayPassesOnOnlySourcesThatItCouldHaveListed` |
| A file lay unread in a paused gateway while its recording was deleted, and was kept with the next | [The simulation](../../decisions/recording/simulating-lost-video.md) | A deletion holds if the file *may* have come before it | The story "a recording is deleted while its uploads lie in a paused gateway". Only 1 of 24 seeds failed before |
| A file lay unread in a paused gateway while recording was turned off, and was then cut. It was dated as early as it could have come, which is right for its deadline | The simulation | Its source has the latest date too | The story "recording is turned off while uploads lie in a paused gateway": 4 of 16 seeds failed before |

**Left.** A publisher that lies can still have video kept for ten minutes after an order, at the speed of real time. No gateway can tell it from one that hands in an outage's backlog. That video is never served.

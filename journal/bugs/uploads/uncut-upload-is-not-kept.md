# An upload that becomes a gap before it is cut is not kept

It was found by an outside check of the promises.

**Seen.** A gateway was paused twice for 10 s, and 14 uploads of recorded channels became gaps. It had all of their bytes, and kept 11.
The other three got 503, and the recording's list of sources named their positions as `missing`.

**Cause.** `ingest.Server.keepSource` takes a segment that was cut, and then not listed. Two paths make a file's gap without cutting it:

- `channel.place` reports a gap for [a file that has no position in time](gateway-without-peers-makes-late-gaps.md). It holds only the file's description.
- `history.refuseSkipped` answers a file that a later one has passed. That one's gap report gave it its position.

**Fix.** A gateway that refuses a recorded channel's file cuts it by itself, and keeps it unless a retry was listed. The position comes from the playlist group's record of uploads, or is left out. See [one exit](../../decisions/recording/one-exit.md).
That also keeps the files whose owner died during an outage of the ledger, and those that follow a missing file.

**Left.** A file is only in one gateway's memory while it waits for the ledger, for up to about 30 s. To copy each on arrival would double the traffic of all uploads, when nothing is wrong too.

**Test.** `TestAnUploadThatBecomesAGapBeforeItIsCutIsKept`, which was marked.

# An upload that becomes a gap before it is cut is not kept

**Open.** It was found by an outside check of the promises.

**Seen.** A gateway was paused twice for 10 s, and 14 uploads of recorded channels became gaps. It had all of their bytes, and kept 11.
The other three got 503, and the recording's list of sources named their positions as `missing`.

**Cause.** `ingest.Server.keepSource` takes a segment that was cut, and then not listed. Two paths make a file's gap without cutting it:

- `channel.place` reports a gap for [a file that has no position in time](gateway-without-peers-makes-late-gaps.md). It holds only the file's description.
- `history.refuseSkipped` answers a file that a later one has passed. That one's gap report gave it its position.

**What a cure needs.** A kept source is signed with its broadcast, position, duration and frames. So both paths must hold the bytes, cut them outside the broadcast, and learn which position the gap has.
`place` knows the position and not the bytes. `refuseSkipped` has the bytes, and must find the position among the gaps before the later file. A file of over 2 s can be several segments with one gap.

**Test.** `TestAnUploadThatBecomesAGapBeforeItIsCutIsKept` is marked, and shows the first path. Its control is an outage of the ledger, in which the file is kept.

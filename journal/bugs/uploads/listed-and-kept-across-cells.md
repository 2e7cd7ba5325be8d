# An upload that was retried in its own cell was both listed and kept

**Found by** an outside test. A gateway of another cell could not reach the channel's, the uploader sent each file again to that cell, and it was listed there. The first gateway kept them all, so the export had the video twice.

**Cause.** It cannot ask another cell's playlist group what became of a file, so it kept each with no position. A recorder knows a listed source only by its position.

| Option | Why not |
|---|---|
| The recorder drops a source with no position if the recording has no gap at its date | Those dates are two gateways' clocks. A wrong clock would lose video |
| The recorder compares hashes | A file that is cut alone need not have the bytes that it has in its broadcast |
| **The gateway that takes the source into the channel's cell asks the group, by the part's number** | Built |

**Left.** The group remembers 64 files. After a cut of over two minutes, the oldest are still kept twice.

**Tests.** The story "an uploader tries again in the channel's own cell" (12 of 12 seeds failed before). The outside script now exports 31 segments and no source.

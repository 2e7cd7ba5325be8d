# A recorded channel's backlog was listed after its 6 s

**Found by** a review of the promises. [The last design](../../decisions/ingest/room-for-a-backlog.md) had made it a limit.

**How it showed.** After a stall of over 4 s, with no room at the workers, segments were listed up to 12 s after they had reached the machine.

**Cause.** Such a segment waits its turn, and its 6 s began only then. That was chosen because a gap lost video that cannot be replaced.

**Fix.** Intake now keeps every source of a recorded channel that is not listed, so there the wait counts. A segment is dated by when its input began to lie unread, or by its sender's schedule or its file's arrival if that is later. One that is overdue at its turn becomes a gap at once, and buys nothing.

**Cost.** In simulation, with one worker that takes 1.9 s for each segment:

| | Was listed late, and is now a gap with a kept source |
|---|---|
| A stream that stalls for 8 s | 2.2 s |
| For 16 s | 10.2 s |
| Eight uploads after 16 s | 10 s |

The recording has those gaps too, and staff must export the sources. A fleet with room loses nothing. This has not been run with real video.

**What is left.** A channel that is not recorded would lose that video for good, so its backlog is still listed late.

**Tests.** `TestARecordedStreamsBacklogIsListedInTimeOrKept`, `TestARecordedUploadersBacklogIsListedInTimeOrKept`.

# An ingest process that woke dropped its encoders for memory

**Found by** an outside test.

**How it showed.** A process of 128 MB with 24 encoders of 1 Mbit/s was stopped for 40 s. It then disconnected 4 of them, and 190 segments were neither recorded nor kept.

**Cause.** It read every backlog at once. Those segments are gaps, and their sources leave to be kept at one a second, so memory filled within a second. A channel that then needed more gave up its oldest source after 1 s, wherever that stood in the queue. One whose segments in flight were all under 1 s old had nothing to give up, and was disconnected.

**Fix.** A channel that finds memory full waits, so its backlog stays in the socket.

- Its oldest source goes ahead of its turn. Turns protect live video, and none is being read.
- It waits up to 10 s for that. While gateways refuse sources it waits 1 s, as do SRT and WHIP, which cannot be held back.
- With no source of its own, it waits for its oldest segment in flight, or for any other channel's source to be taken.
- The wait counts as time unread. Without that, a wait of 1.5 s made the rest of the backlog look live, and it was listed late.

A gateway's own RTMP and SRT ports had no way to make room at all. They now have this one.

| Option | Result |
|---|---|
| Stop reading a backlog once half of the memory is used | Not built. A large process is often that full when calm. And all channels pass such a test in the same instant |
| Wait, and leave the turns as they are | Not built. A backlog would drain at twice real time, so 40 s more of gaps |
| Wait while any source of the process was taken in the last second | Built first. It lost 3 in the outside test, and 7 of 40 in simulation when a source took 1.7 s to keep |
| Wait long only while the stream is over 4 s behind | Built next. That slow keeper lost one source just as the stream caught up |

**Tests.** `TestABacklogThatMemoryCannotHoldWaitsInItsSocket`, `TestABacklogThatNobodyKeepsDoesNotCostTheEncoder`, `TestAnUrgentSourceGoesAheadOfItsTurnButNotOfARest`.

The outside test then lost nothing in two runs.

**Cost.** An atomic swap for each chunk. A stream that can never fit is refused 1 s later.

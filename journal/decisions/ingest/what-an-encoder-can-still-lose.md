# What an encoder can still lose

**The problem.** A fault may cost time, but no confirmed data. The manual excepted five things for encoders. One is gone: [SRT packets that were queued 4 s after a stop](../../bugs/ingest/srt-drain-drops-acknowledged.md). The first three rows are arguments, not trials.

| Exception | Why it stays |
|---|---|
| An ingest process's death drops its encoders | A connection's keys and sequence numbers are in one process, and TCP's in one kernel. Whatever stood in front to keep them could die too. Neither protocol confirms a frame as saved. A backup encoder at another process loses no video |
| A gateway's own port drops them with the gateway | That gateway is then the ingest process. Separate processes are the cure |
| Frames in no segment are lost when a broadcast is refused or cut off | After a new key or `channel end`, to list them would break the order. A replaced encoder's would follow its successor's. A dead process has none left. An encoder that only crashes has its last frames listed, and now [a frozen relay](../../bugs/ingest/frozen-relay-loses-its-last-burst.md) has too |
| A standby may repeat 2 s | Two encoders share no timestamps, and no gateway decodes video, so nothing finds the same frame in both. A switch must overlap or leave a hole. An overlap of 0.25 s [lost frames](../../bugs/ingest/failover-from-srt-loses-frames.md). It is now [about 1 s](where-a-standby-begins.md) |

Uploaders with no id have [their own argument](what-the-deadline-still-excuses.md#uploaders-with-no-id).

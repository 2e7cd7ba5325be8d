# What an encoder can still lose

**The problem.** A fault may cost time, but no confirmed data. The manual excepts five things for encoders. None was removed, and these are arguments, not trials.

| Exception | Why it stays |
|---|---|
| An ingest process's death drops its encoders | A connection's keys and sequence numbers are in one process, and TCP's in one kernel. Whatever stood in front to keep them could die too. Neither protocol confirms a frame as saved. A backup encoder at another process loses no video |
| A gateway's own port drops them with the gateway | That gateway is then the ingest process. Separate processes are the cure |
| Frames in no segment are lost when a broadcast is refused or cut off | After a new key or `channel end`, to list them would break the order. A replaced encoder's would follow its successor's. A dead process has none left. An encoder that only crashes has its last frames listed |
| SRT packets that are queued 4 s after a stop are lost | The library hands each over only after the caller's latency, which may be 20 s. A stop could wait that long, but would keep the ports from every other encoder meanwhile. `--take-over` has no such limit, and loses none |
| A standby may repeat video | Two encoders share no timestamps, and no gateway decodes video, so nothing finds the same frame in both. A switch must overlap or leave a hole. It [overlaps by more](../../bugs/ingest/failover-from-srt-loses-frames.md) than it did, since less lost frames |

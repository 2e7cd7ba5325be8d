# After a stop, a backup repeats an SRT primary's latency buffer

**Found by** a tester, in 6 of 6 runs. With latencies of 2, 3 and 6 s, SIGTERM of the primary's process showed 3.1, 4.1 and 7.2 s twice. `f416694f` repeated at most 2.3 s, and SIGKILL repeats 1.1 s.

**Cause.** A node that stops now empties that buffer at once, so that it loses none of it. Those frames are dated by their arrival, so [the standby](../../decisions/ingest/where-a-standby-begins.md) takes the channel's video to end earlier than it does.

**Fix.** The process reports how early it read its last segment, by the lengths of those that it has cut since the stop. The standby waits that much longer, but no more than its own latency.
To date the frames by the primary's latency alone would skip that much at an RTMP backup, which gets them as early as the emptied buffer did.
The standby cannot infer it from the segments' lengths, since a backlog that has just caught up looks the same.

With real encoders and latencies of 2, 3 and 6 s, 1.0 s is now shown twice, and no frame is lost.

**Tests.** `TestAStopOfAnSRTPrimarysProcessIsSeamless`, which repeated 3 to 17 s, and `TestAStandbyDoesNotRepeatTheLatencyBufferOfAPrimaryWhoseProcessStops`.

**Cost.** Reports and statuses have one more field, which is not logged. The playlist stands still for the latency, while viewers play what was listed early. If that passes 12 s, the broadcast counts as lost before the backup starts.

# After a stop, a backup repeats an SRT primary's latency buffer

**Found by** a tester, in 6 of 6 runs. With latencies of 2, 3 and 6 s, SIGTERM of the primary's process showed 3.1, 4.1 and 7.2 s twice. `f416694f` repeated at most 2.3 s, and SIGKILL repeats 1.1 s.

**Cause,** by reading. A node that stops now empties that buffer at once, so that it loses none of it. Those frames are dated by their arrival, so [the standby](../../decisions/ingest/where-a-standby-begins.md) takes the channel's video to end earlier than it does.

**It is open,** and no fix has been tried. They should be dated by when the buffer would have given them up. The other fix stays, since lost video is worse than repeated video.

**Test.** `TestAStandbyDoesNotRepeatTheLatencyBufferOfAPrimaryWhoseProcessStops` is marked.

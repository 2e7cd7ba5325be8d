# A pause of the ingest process put seconds of silence and still picture into a WHIP broadcast

**Found by** an outside test, as a lead. With Chromium and a `SIGSTOP` of 3 s, a broadcast of 24 s came out 26.4 s long. It had 2.5 s of silence, and then sound that was late while the picture caught up.

**Cause.** RTMP and SRT bring a backlog in the order in which it was sent. WebRTC's tracks are read apart, so all of the video's could pass before any of the sound's. The segmenter waits 2.5 s for a track, and then takes it to have paused. [Holding the sound after a pause](../../decisions/ingest/whip-sync.md) had just made that certain, for a stalled link too.

**Fix.** If a track comes half a second later than it did, both are held for 150 ms, and then pass in the order of their timestamps. The same run then gave 24.0 s, with no silence and the sound within 35 ms throughout.

**Cost.** 150 ms, once, after a stall. A backlog of over 2,048 packets is ordered only in its first 2,048.

**Test.** `TestABacklogIsPassedOnInTheOrderOfItsTimes`.

# A dead connection took the channel from the live one

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading.

**How it showed.** A connection that broke or fell silent before its first segment was whole went on air when it was closed, up to 20 s later, and threw the live encoder off.

**Cause.** Closing a connection flushes its frames, and a first segment starts a broadcast. The rule on who connected later covered a reconnect, but not a dead newcomer, or a playlist that had been closed since.

**Fix.** A start says that its sender has gone, and then fails if the channel has had a segment within 12 s. A gateway's own stop does not count as that. After 6 s of silence nothing is flushed. See [who may take a channel](senders.md).

**Test.** `TestWhatADeadConnectionLeftTakesTheChannelFromNobody`, and the transcript `senders.txt`.

**Cost.** An encoder that reconnects and breaks off again within its first segment loses that segment.

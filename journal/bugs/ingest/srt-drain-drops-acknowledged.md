# A draining gateway threw away SRT video that it had acknowledged

**Found by** a model-run test of encoders.

**How it showed.** With `latency=2000000`, SIGTERM left 65 of 313 acknowledged pictures unlisted, and no gap marked them.

**Cause.** The gateway closed its listener at once, and the library discards its latency buffer when it closes. Only a sender's own shutdown let that play out.

**Fix.** A gateway that stops takes and acknowledges no more packets, and rejects new callers. It closes each connection once its buffer has played out.

The first version closed all together. A model-run test of this fix showed that one caller with a latency of 4 s then kept the others from reconnecting, which cost them 120 pictures each.

The same test found that the stop raced with the end of a caller that had just finished. Half of those lost their last picture and their `ENDLIST`. The stop now waits for such a caller's own end.

Telling the encoder first would let it reconnect sooner. But it would then take the channel from the segments that are still playing out, so that was not tried.

That waited at most 4 s, so a longer latency still lost the rest. To wait out 20 s would keep the ports from a new process as long.
A stop now makes the buffer's packets due at once, 256 at a time, since the library's queue drops what does not fit. With a latency of 60 s, none of 180 pictures was listed. Now they are, in 0.4 s.
The gateway's 12 s for handing on its segments begin after that.

**Test.** The four tests of SRT whose names begin with `TestAServerThatStops`, in `internal/ingest`.

**Cost.** An SRT encoder learns of the stop once its buffer has been read, and 0.3 s more. What it sends meanwhile is not acknowledged. The fix reaches four more of the library's private fields.
The wait is at most 20 s, which is the longest latency, so only video that is listed more slowly than real time can be left. Health names it. A gateway that cannot drain may take twice as long to give up.

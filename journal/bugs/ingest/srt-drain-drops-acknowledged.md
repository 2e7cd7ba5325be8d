# A draining gateway threw away SRT video that it had acknowledged

**Found by** a model-run test of encoders.

**How it showed.** With `latency=2000000`, SIGTERM left 65 of 313 acknowledged pictures unlisted, and no gap marked them.

**Cause.** The gateway closed its listener at once, and the library discards its latency buffer when it closes. Only a sender's own shutdown let that play out.

**Fix.** A gateway that stops takes and acknowledges no more packets, and rejects new callers. It closes each connection once its buffer has played out.

The first version closed all together. A model-run test of this fix showed that one caller with a latency of 4 s then kept the others from reconnecting, which cost them 120 pictures each.

The same test found that the stop raced with the end of a caller that had just finished. Half of those lost their last picture and their `ENDLIST`. The stop now waits for such a caller's own end.

Telling the encoder first would let it reconnect sooner. But it would then take the channel from the segments that are still playing out, so that was not tried.

**Test.** The three tests of SRT whose names begin with `TestAServerThatStops`, in `internal/ingest`.

**Cost.** An SRT encoder learns of the stop later, by its latency and 0.3 s, and what it sends meanwhile is lost: 12 pictures at the default latency, where it was 1. The wait is at most 4.3 s, so a longer latency still loses the rest.

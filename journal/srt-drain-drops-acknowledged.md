# A draining gateway threw away SRT video that it had acknowledged

**Found by** a model-run test of encoders.

**How it showed.** With `latency=2000000`, SIGTERM left 65 of 313 acknowledged pictures unlisted, and no gap marked them.

**Cause.** The gateway closed its listener at once, and the library discards its latency buffer when it closes. Only a sender's own shutdown let that play out.

**Fix.** A gateway that stops takes and acknowledges no more packets, and rejects new callers. It closes once every buffer has played out.

Telling the encoder first would let it reconnect sooner. But it would then take the channel from the segments that are still playing out, so that was not tried.

**Test.** `TestAServerThatStopsTakesAllTheSRTThatItHasAcknowledged`, in `internal/ingest`.

**Cost.** An SRT encoder learns of the stop later, by its latency and 0.3 s. The wait is at most 4.3 s, so a longer latency still loses the rest.

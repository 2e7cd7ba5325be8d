# Chromium's own player died if the encoder dropped as it started

**Found by** a model-run test of the stock players.

**Cause.** With under three segments it has fetched all by the time it starts. It then reloads once, and fails for good unless that lists another. A gateway gave it what there was after 5 s.

**Fix.** Its playlist now waits for the broadcast's third segment, or for its end.

**A wrong guess.** This had been given up, since so long a wait "would outlast caches' timeouts". But a timeout is no worse than the failure, and the shipped cache already holds requests through outages. Its first try says `Prefer: wait=6`, and gets 503, so that it does not take the gateway for frozen.

**Tests.** `TestChromiumOutlastsAnEncoderThatDropsAsItStarts`, which now also wants it to play once the encoder is back after 40 s, and `TestChromiumWaitsForAnEncoderThatDroppedAsItStarted`.

**Cost.** Such a viewer sees nothing for up to a minute, and holds a connection. Those count with the requests that wait through an outage.

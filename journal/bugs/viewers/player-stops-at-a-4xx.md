# The player stopped at a proxy's refusal, though other gateways had the video

**Found by** a model-run test of the player, in Chromium.

**How it showed.** A proxy answered 404 to proofs, or 403 to all of `/hls/`. The player stopped for good, and said that the broadcast was late.

**Cause.** Failover ended at any 4xx, since all gateways would give the same. A proxy is not a gateway. The same mistake was in two more places: a 200 that was no playlist, and a playlist that never grew, were both taken as a gateway's word.

**Fix.** A 4xx needs a second opinion, from another gateway each time. An answer that is no playlist is a failure. While the picture stands still, the player asks every 10 s whether another gateway lists more.

Asking every gateway was simpler. But each viewer of a channel that is off air would then poll them all, and wait for any that is frozen.

**A wrong first try.** The look elsewhere read the lowest rendition. The test's proxy had not yet kept a copy of that one, so it looked new enough. It now reads the one that is playing.

**Tests.** `TestPlayerLeavesAProxyThatKeepsItFromTheVideo`, in Chromium, and `TestThePlayerHedgesASilentGateway`.

**Cost.** A viewer of a channel that is off air makes two requests where it made one.

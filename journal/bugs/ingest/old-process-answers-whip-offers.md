# An old ingest process answered WHIP offers that could not connect

**Found by** an outside test. A camera page that had been opened before a hand-over could not go live for as long as the old process drained, which is up to 12 hours.

**Cause.** A hand-over closed only the listener. The page's idle connection still led to the old process, which answered its offers. Their media reached the new process, which has the UDP port. Each retry kept the connection alive.

**Fix.** At a hand-over the old process closes its idle connections, and each other one after its answer. It refuses an offer with 503.

**Test.** `TestAProcessThatHasHandedOverTakesNoOffer`.

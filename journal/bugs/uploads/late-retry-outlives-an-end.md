# A late retry of a file from after an `end` was kept

**Found by** [the simulation of lost video](../../decisions/recording/simulating-lost-video.md). An uploader was ended, and went on. The cell then failed, so each try of a file waited over 20 s for its refusal. The third was kept.

**Cause.** With no ledger, a gateway reckons when a sender began from its file's number, counted back from its arrival. A try that comes 50 s late seems to be from a sender that began after the order.

| Option | Why not |
|---|---|
| A gateway remembers each file's first try | The next try goes to another gateway |
| No sender that is unknown in an outage is kept | It loses all of a broadcast that begins in one |
| **The recorder remembers a forbidden try for two minutes, and judges later ones as if they had come with it** | Built |

The dates are shifted, and the verdict is not copied, because a first try can be forbidden only for what its cut-off gateway did not know.

**Cost.** The memory is lost when a recorder restarts. A film that is sent again with no id, within two minutes of being forbidden and into the same outage, is not kept.

**Tests.** `TestALateRetryIsForbiddenWithItsFirstTry`, and the story "an ended uploader's retries come late" (12 of 12 seeds failed before).

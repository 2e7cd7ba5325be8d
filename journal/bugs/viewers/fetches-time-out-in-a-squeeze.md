# Fetches timed out at a gateway that had lost half of its CPU

**Found by** the lab's audit: 4 findings of P9 in a `squeezed` that took two of four cores for 30 s, and 171 in a run of 100 gateways whose lab ran 5 s late.

**What the records show.** All 175 were timeouts. None was a 404 or wrong bytes. In the smaller run, one of the two gateways let about 90% to 99% of its playlist reads time out too, for 20 s. The other came out of that state 10 s sooner.
The audit excuses a timeout at a gateway that serves playlists slowly, but counts only reads that succeed. This gateway answered no plain read at all in those seconds. The rule was left as it is.

**The cause.** A viewer that times out dials again, and the kernel's queue of connections is first in, first out. Once it is 2 s long, all who leave it have given up. In like squeezes I saw up to 862 connections in that queue, but never for 20 s.

**What was tried first.** [This patch](fetches-time-out-in-a-squeeze.patch) closes a plain request for video unread if its caller has hung up. The runs were in turn, on a busy machine.

| Viewers' requests that failed | Without | With |
|---|---|---|
| Three cores to one, twice | 14.3%; 13.7% | 11.0%; 13.0% |
| Four cores to two | 1.5% | 2.8% |

No run had a finding of P9, and the queue was as long with the patch. It would also drop a caller that only closes its sending side. So it was not kept.

**How it was repeated.** The lab's viewers wait for each answer, so they ask less of a slow gateway. Viewers who come at a fixed rate showed it at once: offered twice its capacity, a gateway answered nobody from the sixth second on, and lost uploads too.

**The fix.** [The gateway accepts at once, puts senders in a line of their own, and lets the newest viewers in first](../../decisions/overload/newest-first.md).

**The tests.** `TestOfferedTwiceItsCapacityAGatewayAnswersNearlyThatAndTakesEachUploadAtOnce` and `TestAStarvedGatewayServesAViewerWhoWaitsBeforeThoseWhoHaveLeft`.

**What it costs.** One accept for each caller that is shed. Those who wait take up to half of the port's slots, and past that the oldest is closed. So is a viewer that only closes its sending side, once it has waited 250 ms.

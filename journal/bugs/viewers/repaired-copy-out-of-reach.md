# A repaired copy could land where no fetch looked

A lead from a model-run reading of the core. It was shown on a simulated network, and not on real processes.

**How it showed.** Of eleven gateways, eight were full. A segment's first holder died, and the second copied it to the last gateway in the channel's order. When the second died too, the segment could not be fetched, though it was held.

**Cause.** A repair goes to the first four gateways that have room. A fetch asked the first four that answer, with room or without.

**Fix.** A fetch goes on through all that answer, in the same order.

**Test.** `TestARepairedCopyIsFoundBeyondManyFullGateways`, in `internal/gateway/segmentstore`.

**Cost.** A fetch of bytes that nobody holds takes a round trip to every gateway, and not to six.

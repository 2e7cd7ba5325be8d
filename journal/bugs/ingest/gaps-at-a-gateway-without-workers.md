# A gateway that lost its workers made gaps before its channels moved

**Found by** a tester.

**How it showed.** A gateway was cut off from the workers alone. 6 of 9 channels had one or two gaps, though other gateways had workers.

**Cause.** It handed a segment back only if no worker had been given it, so as not to buy it twice. One that was arriving at the cut waited for its deadline.

**Fix.** While it hears no worker and another gateway does, it hands back any segment that is unfinished 2.5 s after its end. The wait lets a short silence pass with one purchase.

**Test.** `TestSegmentsLeaveAGatewayThatAloneHearsNoWorker`, in `e2e`. It used to require the gap.

**Cost.** That segment is bought at two gateways. The first purchase is billed as its gap would have been, so it is refunded once staff approve. An upload's segment cannot move, and is still a gap.

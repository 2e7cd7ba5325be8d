# A gateway that loses its workers makes gaps before its channels move

**Found by** a tester.

**How it showed.** A gateway was cut off from the workers alone. 6 of 9 channels had one or two gaps, though other gateways had workers.

**Cause.** It handed a segment back only if no worker had been given it, so as not to buy it twice. One that was arriving at the cut waited for its deadline.

**A fix that was taken out.** With [this patch](gaps-at-a-gateway-without-workers.patch), a gateway that hears no worker, while another does, hands back any segment that is unfinished 2.5 s after its end. The tester's script then passed.
But `TestTheAuditPassesTheTrueBuild/one-way` failed. There the workers hear the gateway and make the segment, so it is bought twice, and the account's refund waits for staff. The audit allows a second purchase only after a fault between a gateway and the ledger, its peers or its sender.

**It is open.** A gap costs viewers more than that purchase costs the fund, so the patch is probably right. It needs the first purchase to be repaid unasked, and a rule in the audit that is as strict, with a second reader. An upload's segment cannot move, and would still be a gap.

**Test.** `TestTheSegmentInFlightWhenAGatewayLosesItsWorkersIsListedElsewhere` is marked.

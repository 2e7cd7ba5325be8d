# A publisher on a congested uplink was dropped, and did not stand by

**Found by** a reading of the code, and then shown in the simulation.

**Cause.** A replaced encoder asks the ledger why, to learn whether it is a standby. A publisher that got no answer took its gateways to be too old for the question, and stopped for good. The congestion that had it replaced also lost that answer.

**Fix.** It keeps its encoder, and asks again when its next segment is refused.

**Test.** `TestAPublisherOnACongestedUplinkStandsByAndReturns`.

**Cost.** One that was replaced for good learns so only when its uplink recovers.

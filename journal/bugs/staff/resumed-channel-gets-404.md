# A channel's recordings get 404 just after its resumption has returned

**Found by** a tester, with no fault. Caches keep that 404, and a stock player gives up at it. `f416694f` does the same.

**Cause.** Only a change that takes something away [waited for the gateways](../../decisions/viewers/changes-wait-for-gateways.md). A gateway reads the ledger again for a channel that it lacks, but not for one that it has as suspended.

**Fix.** The resumption of a channel or an account waits too.
I missed its kin, which the same tester then found: if the ledger stopped just after a turn to public, viewers were told "private" for the whole outage. Every change of policy now waits.

**Test.** `TestARecordingIsServedOnceItsResumptionHasReturned` and `TestAChannelThatTurnedPublicJustBeforeAnOutageIsNotCalledPrivate` failed before their fixes.

**Cost.** The call takes as long as a suspension.

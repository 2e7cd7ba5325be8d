# A gateway that stopped cleanly left a vanished worker's tickets standing

**Found by** a model-run check of clients' histories.

**How it showed.** A worker vanished with a whole segment, and its gateway was stopped within 8 s. Workers had delivered jobs priced 128, and tickets of 192 stood.

**Cause.** A cancelled task keeps its ticket until its worker answers, or for 8 s. A stopping gateway waited for its segments but not for those answers, and then told the ledger that no more voids would come.

**Fix.** Before its last report, a gateway waits up to 3 s for every answer that a ticket depends on, and voids the rest. The full 8 s would not fit in a drain, after a last segment's 6 s.

**Test.** `TestGatewayThatStopsVoidsWhatIsUnanswered`, in the scheduler.

**Cost.** Such a stop takes 3 s longer. A worker that is alive, and silent for all of that time, loses the results that it had on the way.

# In a trimmed fleet, a withholder that stated a tiny capacity was never hedged

**Found by** a model-run test that tried to break [the fix for hedges in a full fleet](hedges-fed-a-backlog.md).

**How it showed.** Two workers kept talking, handed in nothing, and stated 0.002 cores. 30 of 272 segments were gaps, and the two went on getting jobs.

**Cause.** That fix gave each chunk the time of its worker's backlog, and took the capacity for that from the worker's own word, with no bound.

**Fix.** The backlog is reckoned at no less than the cost of all that the worker has taken, so it owes real time on each attempt. It counts for at most 2 s. That left 1 gap in 281, so the capacity is also taken as at least the fleet's usual one.

**Test.** `TestAWithholderThatStatesATinyCapacityIsHedgedInAFullFleet` in `internal/gateway/scheduler`.

**Cost.** A worker that really is small is hedged as soon as it was before that fix.

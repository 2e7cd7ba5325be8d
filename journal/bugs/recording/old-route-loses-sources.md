# Another cell's refusals lost an outage's sources

An outside test found it, with real processes.

**Seen.** A cell's gateways were down for 90 s. When they were back, an ingest process went on offering its sources to the other cell until their five minutes ran out.

**Cause.** Each source chose its route before it waited for its turn, and each refusal rested the whole channel for 16 s.

**Fix.** The route is chosen after the wait.

**Test.** The outside test, which takes seven minutes, passes. It has no test of its own in the repository.

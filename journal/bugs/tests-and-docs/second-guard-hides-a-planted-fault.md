# A second guard hid a planted fault

**How it showed.** `TestBrokenLedgersAreCaught/any_node_answers_a_read` failed in the full tests: the broken build's history was linearizable.

**Cause.** That build skips a read's index. The ledger now takes one more before each call, to check the caller's key, so the build was no longer broken.
The run before had passed only because [another bug](../payments/repeated-report-drops-a-debt.md) made every history illegal.

**Fix.** The planted fault skips both. The check and its model are unchanged.

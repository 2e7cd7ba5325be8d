# A channel's rest outlasted the channels that it made room for

**Found by** a model-run test of the breaker, on real processes. [The breaker](../payments/paid-for-and-not-listed.md) caused it.

**How it showed.** An account's 24 channels met 40 s in which nothing could be listed, and all but two encoders gave up. Those two stayed off air for 24 to 55 s after the trouble, on an idle network. If all stayed, it was 0 to 2 s.

**Cause.** After a lost probe, a channel rests for up to 8 s for each tripped channel of its account, so that the account probes about every 4 s. The count was taken once. When the others left, their turns went unused, and nobody was left to list anything and end the rest.

**Fix.** The channel keeps its draw, which is a time for each sharer. Once a second, the count is taken again, and the rest is cut to fit. It is never made longer, and a channel that is off air keeps its own.

**Cost.** If an account's encoders leave and return during a trouble, those that stay probe sooner, and each lost probe is paid for.

**Test.** `TestChannelsThatStayThroughATroubleDoNotWaitForThoseThatLeft`. Without the fix, 3 of its 20 segments are listed.

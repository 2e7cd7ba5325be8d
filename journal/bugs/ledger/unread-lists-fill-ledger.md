# An owner that read no answers filled the leader's memory

**Found by** a model-run test of access.

**How it showed.** An owner asked 1,500 times for its 3,000 channels, and read nothing. The leader went from 53 MiB to 1,325, and stayed there.

**Cause.** The port counted requests and not their answers, which had neither a bound nor a deadline.

**Fix.** A key without a role has two turns for the reads whose answers grow with what it owns: its account, channels, operator, evidence and polls. A turn lasts from before the answer is made until it is written, and at most a minute.
Other calls wait, and hold only their requests. So what a caller can hold is twice its own largest answer, and nobody else waits for it.

A ceiling on a page was the other way. A `limit` of 0 is documented to mean all, so released clients would have shown a part as the whole, and 2,048 full pages are still large.

**Test.** `TestAnOwnerThatReadsNoAnswersHoldsOnlyTwo`.

**Cost.** One key's reads run two at a time on each node. An answer that takes over a minute to fetch is cut off.

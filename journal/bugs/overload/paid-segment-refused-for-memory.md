# An encoder's segment could be refused for memory after it was mostly paid for

**Found by** a model's reading of an earlier fix. It was shown on the budget alone, and not on running programs.

**Cause.** A segment that is being paid for may overdraw a full memory budget, so that its work is not wasted. Only its own buffer could. An RTMP or SRT encoder's frames first pass through its connection's buffer and its segmenter's, and a refusal there ended the broadcast.

**Fix.** While a channel has such a segment, all of its buffers that have begun share the overdraft. A new one still does not.

**Test.** `TestBuffersThatFeedASegmentThatIsPaidForGrowOnAFullBudget`, in `internal/gateway/budget`.

**Cost.** The overdraft is used up sooner. It is still a quarter of the budget, and a segment that is refused past it is [paid for as far as it came](../payments/paid-for-and-not-listed.md).

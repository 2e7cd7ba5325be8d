# The new SRT sender hung up on a path that only reordered

**Seen.** An outside test of the new sender, on a path with 5 ms of jitter and no loss, and on one that was dark for 4 s with a latency of 8 s. Both were failed as `too_slow`.

**Cause.** Every packet that a loss report named counted as lost. libsrt reports each reordering at once. Our mock receivers never reordered.

**Fix.** A packet counts only if it was reported, and then acknowledged no sooner than it was due to be played, which is how a receiver skips it. The last of the allowance for resending is kept for packets that are reported twice. A link may hold and save up for 16,384 packets, and so these are now charged to the budget.

**Test.** `TestAnSRTLinkThatOnlyReordersStaysLive` and `TestAnSRTReceiverThatSkipsWhatItLacksIsTooSlow`.

**Cost.** None.

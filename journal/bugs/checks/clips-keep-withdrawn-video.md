# Clips kept withdrawn video

**Found by** a tester, in two ways. While the store was full, a clip and its MP4 still had the wrong video 40 s after gateways answered 410.
And a clip that was made of an older clip, while a recorder went through a hundred of them, kept it for good. `verify` passed both.

**Cause.** A clip or a ready recording changed only when a new pack was written, and the recorder listed a channel's clips once.

**Fix.** A recorder now judges every head that it reads by the withdrawals that it has heard of, and signs the result (`readHeadWithdrawing`). Playlists, segments, thumbnails, exports and new clips all start from that head.
So writing to the store only makes it last. A cached head is dropped at each new withdrawal, where it used to serve the segment for 10 s more.

Two more ways were found by reading, and have no test of their own.

- A third recorder is not told of a channel's withdrawals, and could copy from a clip that is not yet changed. So a pass that changes any clip is followed by one over those made since.
- A clip's first try could store its MP4 before the verdict, and its second copy the entries after it. No withdrawal would find anything in that clip. The second try now makes the MP4 again.

**Test.** `TestAWithdrawalHoldsBeforeTheStoreHasIt`.

**Cost.** While a withdrawal is pending, each read of a head also reads its pages back to that position, through a cache.
A clip's MP4 gets 503 until the store has taken the new one.

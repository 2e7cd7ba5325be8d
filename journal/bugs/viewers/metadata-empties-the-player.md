# Each metadata item turned our player's picture black twice

**Found by** an outside test in Chromium. Without low latency, the video element was emptied at each segment with an item, and again at the next. The rewind buffer was lost each time.

**Cause.** A browser fixes its tracks at the first segment, so the player starts afresh when a segment has others. `tracksOf` took every stream that is not video for the sound, and so read ID3 as a change of audio codec. With low latency the items are in a later part, which is not compared.

**Fix.** It passes over ID3.

**Test.** `TestPostsReachPlayersOnceThoughAGatewayDies` now fails if the element is ever emptied. It had passed, since it asked only that every item came.

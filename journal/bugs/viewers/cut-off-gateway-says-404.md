# A cut-off gateway said 404 for video that existed

**Seen.** A tester cut a gateway from its peers. It answered 103 of 192 fetches with 404, while another gateway served the same URLs. Players give up on a 404, and the cache tries another gateway only after a 503.

**Cause.** Any failure to get the bytes became 404 once the position had left the playlist.

**Fix.** It is 404 only if the holders say that they have dropped them.

**Test.** `TestARemovedSegmentIsNotCalledGoneByAGatewayThatCannotReachItsHolders`.

**Cost.** While a holder is down, a removed segment that is truly gone gets 503 for up to 20 s.

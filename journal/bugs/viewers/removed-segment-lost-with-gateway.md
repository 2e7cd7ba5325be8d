# A segment that had left the playlist died with one gateway

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading.

**How it showed.** Such a segment can be fetched for one more window. It could not if the gateway that had listed it died meanwhile.

**Cause.** The second holder dropped its copy 2 s after the segment left.

**What failed.** The first fix kept that copy in the room for spare bytes, which admission does not count. A gateway that was nearly full still dropped it.

**Fix.** Both holders keep a segment equally long, as held bytes, and admission counts that. There is no first and second holder any more. A gateway that stops hands on its listed segments before its removed ones.

**Tests.** `TestARemovedSegmentOutlivesEitherHolderThoughBothAreNearlyFull`, `TestASecondHolderThatIsShortOfMemoryKeepsARemovedSegment` and `TestBytesGoOnlyAfterTheirGrace`.

**Cost.** At the default window the two copies are held for 59 s in all, where it was 45. So a channel needs 31% more of the store, and a gateway that memory limits admits 24% fewer.
A removed segment is not copied again after a holder's death, since that would take the link and the room from listed ones. A second death within that window loses it.

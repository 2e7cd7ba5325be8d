# A store that came back older left holes that showed as no gaps

**Found by** a tester, who swapped the store for a copy of 30 s before. The recording was `ready` with 0 gaps, and 15 of its 31 segments got 503.

**Cause.** A recorder trusts its memory of the newest pack, and each write renews that trust. So the next pack named segments in packs that were gone.

**Fix.** A write succeeds only if the store also lists the pack before it. Otherwise it is an orphan, and the recording [goes on from an earlier pack](../../decisions/recording/lost-packs.md), with gaps.
There were two more of the kind. A copy from before a recording began lost it with no trace: a recorder that remembers it now writes it again as gaps, under its ID. And a recording that the copy had open stayed open for good if the next had begun: the sweep now ends it.

**Tests.** `TestWhatAStoreThatComesBackOlderLacksBecomesGaps`, `TestARecordingThatAnOlderStoreHasOpenEndsThoughTheNextHasBegun`.

**Cost.** No more requests. A recording that began after the copy, and ended over two minutes before the swap, is in no recorder's memory, and is simply not there.

**What a second tester found.** A recording that opened with lost gaps was dated 1970, since each undated entry ran on from the last (`TestARecordingThatOpensWithLostSegmentsHasItsDate`). And one that the sweep ended got a single gap if the next was gone too (`TestAnOlderStoreThatLacksTwoRecordingsGetsAllTheirGaps`). Both are fixed.

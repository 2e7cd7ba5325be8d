# A small source's recording had no playlist

Two testers recorded only `720p`, as the manual shows, of a 360p source. The recording was ready, and its `index.m3u8` was 404.

**Cause.** The live rule leaves out a rung that has only substitutes, since their own rung is offered. That one was not recorded. A reading of the code found the same 404 if the eight sampled pages had only gaps.

**Fix.** A substitute counts as its rung's own if its original is not recorded. Pages are sampled between the first and the last video.

**Test.** `TestTheIndexOffersASubstituteWhoseOriginalWasNotRecorded` and `TestARecordingThatIsNearlyAllGapsHasAnIndex`.

**Cost.** None. Stored recordings play too.

# A refused upload was refused again after its cause had gone

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** An upload of 3 s got 402 for 30 s after its account was funded.

**Cause.** Its remainder was still in the cutter, so its first answer was repeated.

**Fix.** There is no remainder, so it is taken again. One of which a part has a place gets 410. See [the record of uploads](upload-fates.md).

**Test.** `TestAnUploadOfSeveralSegmentsThatWasRefusedIsTakenWhenTheCauseHasGone`.

**Cost.** It is given with that design.

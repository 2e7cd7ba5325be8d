# Repeats of a refused clip were told that it was deleted

**Found by** a tester: of 30 requests at once with one reference, 14 got 404 in place of 422.

**Cause.** A refused clip gets a tombstone, so that its reference is free again. A repeat that had already shared the claim took that for a deletion.

**Fix.** A request that finds a tombstone judges its range itself, and answers 404 only if a clip could have been made. All 30 then got 422. To keep the reason in the tombstone would have changed a stored format.

**Test.** `TestEveryRepeatOfARefusedClipIsToldWhy`.

**Cost.** A request whose clip is deleted meanwhile makes an MP4 for nothing.

# An upload that became a gap was listed behind it

**Found by** a model-run test of leads from reading, with unchanged programs.

**How it showed.** The playlist was `u0 GAP u1 u2`, where the gap was u1.

**Cause.** The group remembered only listed uploads, and a gateway took a gap for an upload with no place.

**Fix.** A gap is recorded, and an upload that has used up a position is never taken again. See [the record of uploads](upload-fates.md).

**Test.** `TestAnUploadThatBecameAGapStaysOneAtEveryGateway`, `TestAnUploadThatUsedUpItsPositionIsNotListedBehindIt`, and the transcript `retries.txt`.

**Cost.** It is given with that design.

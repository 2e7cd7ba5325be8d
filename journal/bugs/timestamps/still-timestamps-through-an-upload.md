# Timestamps that stood still through a whole upload bunched its pictures

**Found by** `TestTimestampsThatStandStillForAWhileAreSpreadOut`, whose seed is random. One of 5,000 more streams showed it, though half of those stood still for over 1.4 s.

**Cause.** The still frames at one file's end were spread out on a guess. A second guess in a row is refused, so the next file's were taken for a small step back, onto time that was used.

**Fix.** Frames that stand still at a file's end are always spread out.

**Test.** `TestTimestampsThatStandStillThroughAWholeUploadAreSpreadOut`. None of the 5,000 fails now.

**Cost.** None is known.

# An export kept a withdrawn segment, and never replaced a damaged one

**Found by** a reading of the code, and a tester's.

**Cause.** An export into the same folder goes on where it stopped. It believed any segment that was there, and removed none.

**Cure.** A segment is kept only if it has the hash in its name. Those that the manifest has withdrawn are deleted at the end.

**Tests.** `TestASecondExportRemovesWhatWasWithdrawn`, `TestASecondExportReplacesADamagedSegment`.

**Cost.** One more hash of each segment that is already there.

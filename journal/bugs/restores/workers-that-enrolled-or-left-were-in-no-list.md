# A restore listed nothing of workers that enrolled or left

**Found by** an outside test of upkeep. Past a hole, a worker that had enrolled was lost and in no list. One that had left was bonded again for good, so its operator stayed frozen for the bond that it had withdrawn.

**Cause.** No command of enrolment was archived as a decision, since a running node lists itself again. A worker does not: it needs a bond, and a restore revokes its token.

**Fix.** The archive has a worker's enrolment as its operator's join, and its leaving as a retirement. The restore already knew what to do with both. No rule of the state changes, so it holds at version 8, for entries that this release has archived.

**Cost.** None that shows. The join is listed and not carried over, like any other, so its operator must give that worker a new token.

**Test.** `TestARestoreRetiresAWorkerThatLeftAndListsOneThatEnrolled`.

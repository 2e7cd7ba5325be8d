# A refused push fixed the ladder of a broadcast that had not begun

**Found by** two testers. A push named the next broadcast's number, and was refused. The ladder was changed. All of that next broadcast was answered `listed` and billed, in renditions that its playlist did not have.

**Cause.** A gateway reads a broadcast's ladder once. It stored the playlist's present one under whatever number a segment named, before any signature was checked.

**Fix.** It stores it under the playlist's own number. A segment of a later broadcast is fenced at once, since that could begin between the read and the lease.

**Test.** `TestAPushForABroadcastThatHasNotBegunDoesNotFixItsLadder`.

**Cost.** Each segment of a fenced broadcast costs a read.

# A deletion that is tried again says 404 while the channel is still served

**Found by** a tester, as a lead. With one gateway cut off, a deletion waits 5 s for its copy to lapse. A caller that gave up after 1 s and tried again got 404 at once, and that gateway then served a segment.

**Cause.** The API and the command read the channel before they delete it, and that read did not wait.
The first guess was that the ledger refused the second deletion, and the first test called the ledger directly. It passed with no fix, since the ledger repeats a deletion and waits again.

**Fix.** A read that says of a deleted channel that it is gone first waits as the deletion did (`awaitDeletion`). So a `GET` that is used to see whether a deletion went through is right too.

**Test.** `TestADeletionThatIsTriedAgainHoldsOnceItsCallerHearsThatTheChannelIsGone` got 200 before the fix.

**Cost.** Such a read takes as long as [a deletion](../../decisions/viewers/changes-wait-for-gateways.md#what-it-costs). A name that was never used is answered at once.

# A late answer led a recorder into a deleted recording

A tester held the store's answers to an owner for 55 s, and deleted the live recording meanwhile. The owner went on under the tombstone, and 13 of 34 later segments were lost. With real processes it showed in 2 of 6 runs.

**Cause.** A tip was dated by its answer, and an older tip replaced a newer one. A write that was itself late did the same, since a deletion frees the packs' names.

**Fix.** A tip is dated by its request, and goes back only for a request that was made after the later tip was known. A write under a tombstone fails.

**Test.** `TestALateAnswerDoesNotLeadIntoADeletedRecording` forces both orders on the simulated clock.

**Cost.** One listing after each write.

# The end of a deleted recording came back

A tester deleted a recording 1.5 s after its broadcast. The last 3 of its 9 segments became a new recording, which anyone could find.

**Cause.** The tombstone had the stored end, and up to 10 s were not stored yet.

**Fix.** The deleting recorder waits for a fresh feed, and puts the listed end in the tombstone, up to any boundary.

**Test.** `TestADeletionTakesWhatIsNotStoredYet`, and the seeded simulation.

**Cost.** Deleting a live recording takes up to 0.5 s more, and needs its owner or its backup.

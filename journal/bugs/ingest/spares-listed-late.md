# A standby's segments were listed 8.5 s after ingest

**Found by** a tester.

**How it showed.** The ledger paused for 9 s during a failover. The segments that the standby had kept were then listed, and none was a gap. That breaks P2.

**Cause.** A standby had its own copy of the way on air, which lacked [an earlier fix](start-in-outage-lists-late.md). A kept segment's 6 s also began only when it was submitted.

**Fix.** Newcomers and standbys start by one function, `startWith`. A kept segment's 6 s begin when it is cut, and one that is 5 s old is not used.

**Test.** `TestASpareIsNotListedAfterItsDeadline`.

**Cost.** After a silence of 3 s, a standby's first segment may have only about 2.5 s left to be transcoded. So its segments now leave together, and not one after another.

# A backup takes the last positions of a primary that finished in an outage

**Found by** a tester. **It is open, though narrower than when it was found.**

**How it shows.** A primary finishes while the ledger is down and a backup waits. Its last segment is then neither listed nor a gap. The backup's video covered that second. With no backup the segment is listed, as it was in one run of the last release with a backup.

**Cause.** `Broadcast.Finish` counts its wait for its segments as the encoder's silence. So the backup goes on air, and fences them. Without that line the marked test passes, but the simulation then loses 0.4 s after a relay's crash.

**What is left.** A standby now judges no silence in its first second back in touch, because of [another bug](backup-in-bursts-never-goes-on-air.md). In the simulation that saves segments which get through 0.7 s after their process's reports, but not 2 s after. How often real ones take that long has not been measured.

**Tests.** In `internal/ingest/standby`, `TestABackupWaitsForALastSegmentThatIsSlowAfterAnOutage` is marked as failing. `TestABackupLetsAPrimaryThatFinishedInAnOutageListItsLastSegment` passes, and fails without that first second.

# A backup threw off a healthy publisher or uploader

**Found by** a tester.

**How it showed.** With a backup, 10 s without funds made a piped publisher exit. An uploader of 14 s files was replaced with no fault at all.

**Cause.** Neither was reported, so its only sign of life was a segment that got a position, within a fixed time.

**Fix.** A pipe is reported like any stream, and stands by if it is replaced while silent. A gateway reports each push or upload that it refuses for funds, room or workers. An uploader has the length of its last file and 10 s more, which the leader reads from the log.
The 10 s are not the 3 s of a stream, because the next file may wait that long for a keyframe. One whose files have all been short [has since been given less](failover-from-a-dead-uploader-loses-video.md).

**Test.** `TestNoStandbyFencesASendingPrimary`.

**Cost.** A piped publisher reports every 2 s. A backup replaces a dead uploader of 14 s files after 24 s.

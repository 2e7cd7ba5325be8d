# A replaced uploader's video was lost when its backup failed

**Found by** a tester, who lost 1.5 to 2.5 s with no gap. `f416694f` lost none, since it let an uploader be 12 s late.

**Cause.** An uploader whose file is 3 s late [becomes a standby](../../decisions/ingest/where-a-standby-begins.md). Its files were refused at once, so it had no spares for the seconds in which the backup's silence was timed.
It also gave a backup's process 5 s, where a stream gives it 1.5 s.

**Fix.** A file's request is held until the backup has sent the same video, and a second more. If the backup fails first, or has not sent it after 4.5 s, the file goes on air, and those behind it follow.
An uploader that waits for each answer would fall behind by that, so its next file is dated as if it had not waited.
The first version took such an uploader's backlog for live video, and held each file of it. A tester saw its return repeat 6 to 12 s. If a late file's successor comes just after its answer, it is now dated from before the stall: `TestAReplacedUploaderThatWaitsForItsAnswersClearsItsBacklog`.
The late file itself is still dated by its arrival, so a backup that fails while it is held is followed by the whole backlog.

To refuse files and keep copies was not built. It needs a second store, and would list a file that got 503.

**Tests.** `TestAReplacedUploaderLosesNoVideoIfItsBackupFallsSilent`, and `TestAReplacedUploaderGoesOnFromEveryBackupThatFails`, where 24 of 36 stories lost video.

**Cost.** A standby's 503 comes up to 4.5 s later, and its gateway asks the ledger eight times a second meanwhile.

**Still open.** The late uploader is still replaced, which costs two discontinuities. `TestNoStandbyFencesAnUploaderWhoseKeyframeIsLate` is marked.
Until its file comes after 10 s, every node sees just what it sees in `TestAFailoverFromADeadUploaderLosesNoVideo`, whose backup must start within 7.4 s. To wait again would lose 5.4 to 7.7 s after every dead uploader, which is worse.

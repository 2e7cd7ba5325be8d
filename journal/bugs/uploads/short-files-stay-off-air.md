# An uploader of short files stayed off the air after a silence

**Found by** a review, in 18 of 20 runs with files of 1 s or 0.4 s. The backup stayed on air, so no video was lost.

**Cause.** There were three, and the review had named one.

1. A replaced uploader's request counted as backlog if it came within 500 ms of the last answer, and was dated from before the silence. A file of 0.4 s always comes that soon, so each inherited the error.
2. The next file was expected one length after the last. With a hole between files, each looked like the end of another silence.
3. The uploader returns with the file that holds the moment where the backup's video ends, less a second. That moment moves in steps of 2 s. If it always falls in a hole, or in a file with no keyframe, no file ever qualifies.

The review's test met all three by chance: its files that began in mid-segment had no tables, and were refused.

**Fix.** A request counts as backlog only if it comes sooner than half its file's length. Files are dated by how far their timestamps advance. An uploader that has been steady for 40 s, twice the usual wait, returns with any file that the backup has not shown.

| Of 20 runs with files of 1 s and 0.4 s | Stay off the air |
|---|---|
| Before | 16 |
| With the first fix | 15 |
| With the third too | 7 |
| With all | 0 |

The first fix matters more if the backup then crashes: 10 of 20 uploaders of 0.4 s files did not go on, and now none fails.

**Cost.** The late return can skip the part of a second that lies before the file.

**Tests.** `TestAnUploaderWithNoBacklogReturns` and `TestAnUploaderWithNoBacklogGoesOnFromABackupThatCrashes`.

# When a file's owner failed in mid-file, the rest was neither listed nor a gap

**Found by** a tester, with ffmpeg's `stream_segment`. The owner paused for 2 s, and 6.4 s of an 8 s file vanished, though a healthy gateway had every byte.

**Cause.** A new owner took a file over only if none of its parts was decided. Otherwise it cut nothing, and the next file had the next number, so nothing seemed to be missing.
The simulation wanted a gap only for a file of which nothing was listed.

**Fix.** A file's record now says how much of it has positions. A new owner cuts the file, drops that much, and lists the rest. A segment that reaches across that point becomes a gap, so no frame is listed twice.
If nobody brings the rest, it gets one gap before the next file.

The simulation now wants a gap wherever a frame is missing, and has a mix with files of 5 and 8 s. It failed 10 of 300 runs before the fix. After it, 11 of 4,500 showed more:

| What happened | Fix |
|---|---|
| After an unfinished file the next looked like a stranger's, since the hole was too long | The end of such a file counts as unknown |
| The old owner woke, and ended its leased part early, behind the new owner's back | The group refuses that, and the part becomes a gap |
| The old owner answered 410, and a retry then listed the rest | It passes the file to the new owner |
| The gap went before the last frames that had come | They are cut first |

I first had the group make a gap of every leased part at a change of owner. That threw away parts which the old owner could still finish whole, and missed those of a file that could be resumed.

**Tests.** `TestTheRestOfAStreamedUploadIsListedThoughItsOwnerFailsInMidFile`, `TestLongUploadsThroughFaultsLoseNoFrameWithoutAGap`.

**Cost.** Two numbers in each record, from version 7. Before that, the rest only gets its gap. It is cut once the file is whole, so viewers wait for that.

# An uploader whose numbers wrap loses files

Replaced by [one owner and one cursor](../../decisions/ingest/upload-owner.md).

**Found by** a model-run test of the clients. `21d8135` did not have it.

**How it showed.** With ffmpeg's `stream_segment` and `-segment_wrap 5`, uneven keyframes gave a gap with no fault. A gateway that was paused for 4 s across a wrap lost one or two files, with no gap.

**Causes.** Each round of numbers is a new uploader, and [that stays so](wrapped-numbers-restart.md).

- The round's first file was held until the last round was overdue, as a restart is.
- A long file with a head start asked the group about itself, heard that it was on its way, and was taken for a possible retry. So it waited for lower numbers, and the next round's 0 waited for it. Its last segment became the gap.
- After a pause, the round's Start was refused for having lain unread, and ffmpeg sends nothing again.
- The new test found a fourth. A retry of the last round's 4, while this round was at 3, was taken for the same pictures sent again, and listed twice.

**Fix.** The group knows a file with the address of the uploader on air, a lower number, and slightly later timestamps (`wrap.go`). If it adjoins the last file, it starts as soon as that is shown, however long it has lain unread.
Until then it is held, and never refused as a second sender's. A file with a head start waits for no lower number. An earlier uploader's bytes go to the one on air only if their timestamps follow on.

**A wrong guess.** The hold was taken for the cause of the gap. With that alone removed, five runs of six still had it. A trace showed the two files waiting for each other.

**A bug that the fix made.** A model-run test of it sent a still picture with `-reset_timestamps 1`, whose files repeat those of the last round. Their timestamps never follow on, so more of them were taken for retries: with a wrap of 3, 1,560 of 2,100 pictures were listed, where 2,040 had been.
A clock that begins anew where the last file's did now counts too. All 20 of that test's cases are then as before the fix. In 10 of them files are still lost, up to 71% with a wrap of 2, since the same number with the same bytes is a retry.

**Tests.** `TestAStillPictureWhoseClockBeginsAnewInEachFileGoesOnThoughItsNumbersWrap`, `TestALongFileBeforeAWrapIsListedWholeAndHoldsNothingUp` and `TestNoFileIsLostIfAGatewayIsPausedAcrossAWrap`, in `internal/ingest`.

**Cost.**

- Rules of playlist log 5 changed, before its release. A log from before this fix opens, but may replay to another playlist from a wrap on. That test showed it in three runs of three: listings became gaps, and positions were used again. No release wrote such a log.
- A second encoder with the same host and names, a lower number, and a first frame that adjoins the last file's end takes the channel at once. It used to get 409.

**What is left.** A new round's first file is dated from the start of a pause. A pause of 8 s across a wrap gave three gaps, where rising numbers give one.
If the file before a wrap never comes, the next ones do not adjoin it, and are still refused if they have lain unread.

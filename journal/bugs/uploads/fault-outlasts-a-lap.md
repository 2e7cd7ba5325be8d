# When a fault outlasted a lap of wrapped numbers, files were listed twice or out of order

Replaced by [Uploads are placed by timestamps](../../decisions/ingest/uploads-without-laps.md).

**Found by** a tester, with numbers that wrap at 4.

- With reset timestamps and no fault, a retry that came 7 s late was listed again. The next true file got 409, and no gap.
- After a 9 s pause of the ledger, 17 of 24 sole uploaders got a lap of false gaps, and lost punctual files. All 12 with reset timestamps were told that they were two senders.

**Cause.** A file with the next number was the next file, even if the record had its very bytes, or it had come 6 s before the last one. The simulation wrapped at 10, had no fault over 9 s, and never reset timestamps.

**Fix.** A number says only where in a lap a file belongs.

| What says which lap | Rule |
|---|---|
| Its bytes are on record | It is a retry, unless the file before was a repeat too, as with a still picture. If it comes just when the next is due, it may begin a loop, so it waits until that one is overdue |
| Its timestamps | One that fits a hole was passed over |
| Its arrival, if timestamps are reset | No file comes before it is made. One that is too early for its number belongs to the last hole with that number. One that is late by just whole laps follows that many gaps |

The times come from the earliest that any file on record has shown, since the last one may be a late retry.

**What cannot be told.** With reset timestamps, a retry whose first try the owner never saw can come a whole lap late, ahead of the true file with that number. Both requests look alike, and it is listed in that one's place. A lap of a minute, or no wrap, avoids that. `TestAFileThatComesAWholeLapLateIsNotListedThoughTimestampsAreReset` is marked.

**Tests.** `TestARetryThatHasTheNextNumberAgainIsNotListedAgain`, and `TestUploadsWhoseNumbersWrapWithinAnOutageKeepTheirOrderAndTheirCount`, of which 43 of 120 runs failed before. It also showed one gap too many after a streamed file whose owner had changed, which is mended.

**What the fix broke,** as the next tester found.

| Showed | Mended by | Test |
|---|---|---|
| After a stall of a lap or more, four files of the backlog got 410 | Laps are lost only in a silence as long. A hole that only silence shows takes only files that came before its end | `TestABacklogOfALapOrMoreIsListedWholeThoughTimestampsAreReset` |
| Timestamps that leapt and returned were taken for a hole | A hole must have taken its time | `TestTimestampsThatLeapAndReturnMakeNoHoleThoughNumbersWrap` |

Two older faults showed too. A still picture stopped at its second wrap: `TestAStillPictureIsListedLapAfterLap`. And in one run of the simulation, a streamed file just before a wrap got two gaps, since its hole was counted from the last frame on record, and not from its position's end.
A stall of just one lap still gets a lap of gaps, before all of its files. When the first comes, it looks like the loss of that lap. `TestAStallOfJustOneLapMakesNoGaps` is marked.
So is `TestALoopThatRepeatsItsVeryFirstFileIsListedLapAfterLap`: such a sender never shows a wrap, since its second lap is its first, byte for byte. We did not try to mend that.

**Why the stall stays.** The marked test and the last case of `TestLapsMayBeginAtOneAndBeLostWhole` show the gateway the same thing: punctual files, a silence of one lap, and punctual files from the next number on, all with one timestamp. One wants no gaps and the other four, so no rule passes both.
We did not undo the rule. A false gap stands for 8 s in which no video was made, and loses none. A missing one hides lost video, which breaks a promise.
Stock ffmpeg's `stream_segment` does not meet it, since it stalls in mid-file. Stopped three times for just a lap, it had 2 gaps, and 2 or 3 with no wrap.

**Cost.** A film that loops with just the length of a lap, under reset timestamps, is taken for retries unless its first repeat is punctual. That one waits 1.3 s.

# With reset timestamps, some lost uploads got no gap

**Found by** a tester, with ffmpeg's `-reset_timestamps`. Tests of the same kind found the next three rows, and another tester the last two.

All such files begin at one timestamp, so only their numbers and when they come can show a hole. And the numbers may be a clock's seconds.

| What happened | Cause | Now |
|---|---|---|
| A lost second file had no gap | One file does not show that its sender counts one by one | A step is a vote for counting if the file came just when a count would make it. After a first file 0 or 1 it may also be later |
| A lost last file before a wrap had no gap | Any file 0 was taken for the next | The highest number so far says how many are missing, if there was time for them. At the first wrap only the time says it |
| A lost file 0 began a new broadcast | File 1 looked like a stranger's | It waits for file 0, and then passes it |
| A file that had been passed at a wrap was taken for one of the next lap | Its number fitted | It gets 410 until that number is due again |
| `%H%M%S` names made a false gap, or a new broadcast, if a file was late as the minute or the hour changed | 085958 to 090000 counted as 4,042 s | Such a number is also read as a time of day |
| With the first form of this fix, laps from 1 got a false gap when file 1 was late | It took every lap to begin at 0 | A lap begins at 1 until a file 0 has come |
| A whole lost lap had no gaps | Its numbers show no hole | A hole of whole laps counts |

**Tests.** `TestALostSecondFileIsAGapThoughTimestampsAreReset`, `TestAFileLostAtAWrapIsAGapThoughTimestampsAreReset`, and the four after them in `lostfiles_test.go`. Those lose each file, and each pair, in turn.

**Cost.** A guess can now be wrong the other way. At the first wrap, or at a clock's second file, a file that is late by whole files' lengths, give or take 0.5 s, gets gaps before it that stand for no video. So does a sender with no id that restarts after such a pause of up to four files, and one that stalls for exactly a lap.
Nothing that has arrived by then tells the two apart. A false gap loses no video, and a missing one breaks the promise.

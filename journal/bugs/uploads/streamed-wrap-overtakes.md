# A lap's first file overtook the last of the lap before

**Found by** a tester, with files that are sent as they are made, under wrapped numbers and reset timestamps. One file was lost, and no node had a fault.

| Laps of | Lost | Showed | Now, on real processes |
|---|---|---|---|
| 2 | The third | 0 1 4 3 6 5, to the end, and each got 200 | In order, with one gap |
| 2 | The second | Every other file got 409, and a broadcast began every 4 s | All are listed |
| 30 | File 28 | The punctual 29 got 410, and neither had a gap | 29 is listed, after a gap |

**Cause.** A file that follows a lost one waits a moment. By then the next is arriving, and its number may be 0. The waiting file yielded to any lower number, and a 0 got a head start as the cursor's next.

**Fix.** Such files are ordered by when they began. One that begins when a waiting file is mostly sent is not waited for, and gets no head start past it.
A file that has the cursor's number, a lap later, is no longer taken for a second sender's.

**Test.** `TestNoLapOvertakesAStreamedFileThatWaitsBehindALostOne` loses each file, and each pair, of the first two laps. Seven of its 56 stories failed before.

**What cannot be told.** In the second row, file 0 is followed by another file 0. That is a restart to all appearances, so the lost file gets a new broadcast, and no gap.

**Cost.** The file after a waiting one begins to be transcoded about 300 ms later.

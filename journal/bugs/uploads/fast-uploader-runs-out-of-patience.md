# A film that was uploaded faster than real time lost files

**Found by** a tester, who ran ffmpeg without `-re` on 130 s of video. Files got 409 and no gap, and ffmpeg exited 0.

**Cause.** A file waited 20 s for its turn at most. But past a minute's lead, files are cut at 1.1 times real time, so those at the back waited longer, though all before them were in the queue. The closing playlist had the same limit.

**Fix.** The 20 s count from when the channel last took a file.

**Test.** `TestFilesThatWaitLongForTheirPaceAreAllListed`.

**Cost.** Such requests stay open, with their memory, until their turns. There are at most 128 for a channel.

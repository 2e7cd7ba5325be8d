# Slow viewers of another cell's channel exhausted a gateway

**Seen.** In an outside test, 800 of them took a gateway of 256 MB to 930 MB.

**Cause.** Each answer that was passed on was read ahead by up to 1 MiB, outside the budget.

**Fix.** It is charged to the budget as a recording's download is, by the same code, which moved to package `budget`. When downloads have their share, a new one gets 503, and those over 2 s old are cut off. The window is 512 KiB. Answers of up to 32 KiB, such as playlists, are never refused.

**Test.** `TestViewersWhoStopReadingAreCountedAndThenCutOff`.

**Cost.** One download from a cell 200 ms away gets at most 20 Mbit/s, where it got 40. A gateway of 256 MB passes about 75 large answers at once.

# Files that were named by the clock were lost at each new minute

**Found by** a tester, with ffmpeg's `-strftime 1` and `-reset_timestamps 1`. After `08-00-58.ts`, `08-01-02.ts` got 410 or 409. Without reset timestamps each minute began a broadcast.

**Cause.** Only a name's last number counted, and the rest had to stay the same. A number could wrap only to 0 or 1.

**Fix.** A number under 60 that falls, while other digits change, is read as a clock's seconds, if the time that it gives fits the media. A file is also no longer taken for a passed one of another minute.

Joining all of a name's digits would be simpler. But groups store the last number alone, and a restart is known by its 0.

**Test.** `TestFilesThatAreNamedByTheClockAreOneBroadcast`, for three kinds of name.

**Cost.** None. As before, such files with reset timestamps show no order at all, so each waits for a missing one until that is overdue.

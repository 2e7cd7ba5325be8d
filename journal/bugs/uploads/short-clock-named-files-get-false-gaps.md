# Files of 1.2 s that were named by a clock got a gap every 6 s

**Found by** a tester, with ffmpeg's `-strftime` and `-reset_timestamps`. No file was lost.

**Cause.** This round's own fix for lost files. Four steps in five were of one second, so the sender seemed to count its files, and each step of two seemed a loss.

**Fix.** While the numbers have kept up with the seconds of their media, they may be a clock's. A step that a clock would make is then a loss only if the file also came a whole file late.

**Test.** `TestAClockMakesNoGapsThoughMostOfItsStepsAreOneSecond`. It loses one file too, and wants that one's gap.

**Cost.** A sender that counts files of 1 s, resets their timestamps and uploads faster than real time gets no gap for a single file that it skips.

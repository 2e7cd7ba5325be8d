# A punctual upload was told that it had not come in its turn

**Found by** a tester, at a gateway that had been paused. The file had reached the machine in time, but a later one was read first.

**Cause.** Every file that had been passed got 410, whose words blame the sender.

**Fix.** One that came before the file which passed it gets the answer of any other gap, 503, with the network named as the cause. It also [has a gap](lost-files-get-no-gap.md) now.

It can still be passed. Until it is read, it looks like a file that will never come, and to wait longer would risk the next one's deadline at every lost file.

**Test.** `TestAPunctualFileThatAPausedGatewayHeldIsToldThatItIsAGap`.

**Cost.** A sender that repeats every 503 repeats this one in vain.

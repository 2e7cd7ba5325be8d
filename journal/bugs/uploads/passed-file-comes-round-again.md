# A file that had been passed over was listed out of order

**Found by** the simulation, in one of 1,500 seeds, once overdue files had stopped waiting for missing ones. Numbers wrapped at 10. File 3 was passed, and was judged again just after file 12.

**Cause.** The same address and the next number made a file the cursor's next, whatever its timestamps.

**Fix.** A file whose timestamps go back, and fit a hole, must have every sign of its sender's order.

**Test.** `TestAFileThatWasPassedOverIsNotListedOnceItsNumberComesRoundAgain`.

**Cost.** None.

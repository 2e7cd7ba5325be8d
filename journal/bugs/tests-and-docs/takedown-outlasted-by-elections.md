# A takedown's wait was outlasted by elections

`TestTheCellLeasesNoCopyFromBeforeATakedownOrARestore` failed once in CI, on four cores with the race detector. Its change of a stream key answered "the change is made, but the cell has not confirmed it".

The log has that one request committed three times in 7 s, so the leader was changing, while `TestAnOwnerCannotFillTheArchive` took the CPU. A cell's new leader does not know its predecessor's leases, and waits 5 s for them.
Leaders that each last less than that use up the call's 13 s. The log does not say which test an election belongs to, so that last step is inferred, and the failure was not repeated.

The answer is right, and tells the caller to call again. The test took one call for granted, which is a deadline. So did a dozen others. Every client in that package's tests now calls again on that answer alone, and they assert the same afterwards.

Four tests there take every core with their calls. They now run alone, so that they cause no elections in the others' networks.

A leader that hands the cell on could pass its leases along, and spare the wait. That is not built.

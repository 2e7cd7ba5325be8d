# A stored source was copied back to a recorder that had restarted

**Found by** [the simulation of lost video](../../decisions/recording/simulating-lost-video.md), as recorders that "do not finish". It was no hang: two sources stayed on the disks for 21 minutes in place of 11.

**Cause.** A recorder tells its peers that it does not want a source which it has had. It remembered only those that it had taken since its start, and not those that it found on its disk. So each of two recorders stored the source, was given it again, and waited ten more minutes.

**Fix.** The disk remembers every source that has been on it.

**Test.** `TestASourceThatARecorderHasFinishedWithAfterARestartIsNotCopiedBack`.

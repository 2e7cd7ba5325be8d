# A recorder with a full disk stayed the second holder

**Found by** an outside test. Of three recorders, one had a full disk, and the store was down for three minutes. 236 segments were on one disk only. That machine was lost, and so were 24 listed segments.

**Cause.** A channel's owner and backup were the first two recorders that were present, whatever they said of their disks.

**Fix.** `recording.Holders` adds the first two whose disks work, and the usual repair copies the spool to them. The full one keeps its part, since owners' leases go by names alone, and since it must go on trying in order to notice room. A disk that refuses a copy now counts as failing too: before, only a live channel showed that.

**Tests.** `TestARecorderWhoseDiskIsFullDoesNotCountAsACopy`, `TestADiskThatRefusesCopiesOfAnEndedBroadcastIsPassedOver`.

**Cost.** While a disk is full, its channels are fed to a third recorder.

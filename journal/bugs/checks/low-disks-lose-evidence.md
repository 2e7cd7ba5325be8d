# Low ledger disks made a gateway throw evidence away

**Found by** an outside test. The ledger's disks had 900 MiB free, and the referee was down for a minute. The gateway erased the only evidence from its own healthy disk, and the referee closed the dispute unheard.

**Cause.** A node gave one answer, "no room", for two things: that this worker has its share of the store, which is final, and that the disk is low, which passes.

**Fix.** A node whose disk is low, or whose write fails, answers "wait". The gateway keeps the evidence and offers it again. Each offer also shows that the evidence still exists. So the worker stays accused, and no referee closes the dispute until nobody has offered it for a minute.

**The same mistake elsewhere.**

| Place | Finding |
|---|---|
| Making room in the store | It dropped other disputes' evidence to cure a low disk. The free space is read only now and then, so it went on until all had one share. Fixed by the same change |
| A node that copies from its peers | It never asked again. It now does once its disk has room |
| A referee's deposit of a conviction's evidence | Sound: "full" is not among the refusals that end it |

**Tests.** `TestEvidenceWaitsAtItsGatewayWhileTheNodesDisksAreLow`, `TestEvidenceThatWaitedForRoomIsGivenUpOnceNobodyOffersIt` and `TestALowDiskCostsANodeNoneOfTheEvidenceThatItHas`. Four tests had used a low disk to stand for the store's own limit, and now set that limit.

**Cost.** While most disks are low, a gateway with an open dispute makes one call a second to each, and takes its full 10 s to stop.

# A deleted channel left files for a day

**Found by** a run of the whole job on real video. 89 s after a channel on air was deleted, the store still had one of its packs, and each recorder had its index.

**Cause.** The first guess was a pack written after the erasure. It was the tombstone, which has no video, and which stayed for a day by design. But a tombstone only guards a channel that can still be read or go on air.
Reading that code showed video that could stay: an unfinished clip kept its MP4 for an hour, and an MP4 in a folder with no pack was never swept.

**Fix.** One sweep replaces all of a deleted channel's recordings and clips with tombstones, which stops its recorders. The next removes those, any folder with no pack, and the channel's own. Whatever is written later goes the same way. A recorder drops a recording's index as soon as it hears of the tombstone.

**Tests.** `TestTwoSweepsLeaveNothingOfADeletedChannel`, `TestRecordersKeepNothingOfALiveRecordingThatIsErasedWithItsChannel`.

**Cost.** A recorder that returns with a deleted channel's segments on its disk now stores them, until the next sweep. No gateway serves them.

# A bucket with versioning kept deleted video

Replaced in part by [a deletion that reports only what happened](../../decisions/recording/honest-erasure.md).

**Found by** a tester. 650 to 700 kB stayed after a channel's erasure, while its usage was 0.

**Cause.** A deletion by key only adds a marker there.

**Fix.** Each version is deleted by its ID. No marker is written first, so an interrupted deletion still lists the key, and the sweep repeats it. If the key may not delete versions, the recorder adds the marker as before, and logs a warning once.

**Test.** `TestABucketWithVersioningKeepsNothingOfADeletedRecording`, on MinIO. It has a pack from before versioning was turned on. The refusal has no test.

**Cost.** One more request for each pack in such a bucket. Versioning no longer undoes a deletion. What an earlier release hid stays until the bucket expires it.

**A wrong guess.** The tester's script later timed out before any erasure, also without versioning, and that looked like a new bug. The video was gone. The script waits for the bucket to fall under 5,000 bytes, and [the reserve](full-store.md) had added 65,536.
That size was chosen for a disk's blocks. A bucket counts bytes, so its reserve is now 4,096, for about as many tombstones.

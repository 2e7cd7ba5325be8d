# Nothing could be deleted from a full store

A tester filled the store's disk. `recording delete` failed, and a deleted channel's video stayed.

**Cause.** The tombstone is written first. And a deleted channel's recording had to be ready, which takes a write too.

**Fix.** The store has a reserve of 64 KiB, which a tombstone may take. If that is not enough, the recording's older packs go first. A deleted channel's live recording is erased as it is.

**Test.** `TestARecordingIsDeletedFromAFullStore`.

**Cost.** If the tombstone fails even then, the deletion fails and leaves a recording that is listed but does not play, until it is repeated.

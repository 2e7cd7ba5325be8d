# Deleting a clip took segments from the live recording

**Found by** a tester of upgrades, with no fault. Five clips of a channel on air were made and deleted, and its recording lost 9 of 24 segments, in 3 of 3 runs. It lost none if the clips were kept.

**Cause.** A recorder takes each tombstone that it writes as its channel's newest pack, if the number is higher. A clip's number is higher than any recording's. So the recorder believed that all up to the clip's end was stored, and dropped what waited for the next pack.

**Fix.** A channel's tip is never a clip's, whether that comes from a deletion, from another recorder or from the disk.

**Test.** `TestDeletingAClipOrAnOlderRecordingTakesNothingFromTheLiveOne`. Deleting an older recording was suspected too, and loses nothing.

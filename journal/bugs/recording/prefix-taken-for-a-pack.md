# MinIO's leftover of an interrupted write stopped a channel for good

In the first run of `recording-faults`, one channel of 80 was never stored again, and three recorders spooled it. One had been killed in mid-write. MinIO then lists an empty prefix with the object's name, `fffffff6.pack/`. The listing was parsed with `path.Base`, which drops the slash, so the newest pack seemed to exist and could not be read.

Only a key that is exactly a pack's name now counts. No stand-in for the store would have shown this. `TestWhatAnInterruptedWriteLeavesIsNoPack` keeps it.

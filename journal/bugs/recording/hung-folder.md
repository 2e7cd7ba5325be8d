# A hung folder stopped a live recording's playlist

**Found by** a tester, with a mount that never answers. The playlist got no answer from about 20 s into the hang.

**Cause.** Calls on a folder ignored their context, so no limit above them applied. Only the start had a way round that.

**Fix.** Each call on a folder runs by itself, and its caller leaves when its context ends. A folder then behaves as a bucket does, which the simulation covers. The start's own way is deleted.

**Test.** `TestACallOnAFolderThatHangsEndsWithItsContext`.

**Cost.** One more copy of each byte that is read or written. A hang can hold 4,096 threads. If it has taken all, and never lets them go though the store is mounted anew, the recorder must be restarted. It spools until then.

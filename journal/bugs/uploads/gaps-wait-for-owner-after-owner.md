# With no workers, an upload's gap waited for one owner after another

**Found by** an outside test. All workers were dead, and the gateway that had the uploads was paused for 1.3 s. From then on all 24 gaps came after 7 to 14 s.

**Cause.** Each new owner waits 2 s for workers and declines, and the file goes on to the next, up to six times. Its first gateway watched its 6 s only after a pause of its own, in an outage, or after the last refusal.

**Fix.** It watches from the file's first move. None of the 24 is late now.

**Test.** `TestAnUploadIsAGapInTimeThoughOwnerAfterOwnerLacksWorkers`.

**Cost.** A file that moves is read once more, and its gateway asks the playlist group about it once.

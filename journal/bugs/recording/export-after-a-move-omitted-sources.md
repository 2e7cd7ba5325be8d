# After a move, the export omitted sources and said that none was waiting

**Found by** an outside test. For 27 s after its channel had moved, a ready recording's export had none of its ten sources.

**Cause.** It asked only the recorders of the channel's present cell, and sources stay where they were kept.

**Fix.** It asks those of every cell, at once.

**Test.** `TestAFlushAsksEveryCellAndNamesEachRecorderThatDidNotAnswer`.

**Cost.** One call to each recorder of the network. A cell that is down adds 2 s.

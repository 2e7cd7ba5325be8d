# `status` was healthy with one recorder in a cell

**Found by** an outside test.

**Cause.** Recorders were counted over all cells. A cell's own check was only for none, and was skipped if the cell had every channel.

**Fix.** Each cell with recorded channels is checked for none and for one, unless it has all the recorders.

**Test.** `TestRecordersAreCountedInEachCell`.

**Cost.** None.

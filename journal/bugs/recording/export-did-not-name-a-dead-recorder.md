# After an outage, the export did not name a dead recorder

**Found by** an outside test. 14 sources were on a recorder that was down. The export named nobody, and called them `missing`, so the owner had no reason to ask again.

**Cause.** It asked only the recorders in a ledger node's memory, which a restart empties.

**Fix.** Nodes already note on their disks every recorder that has ever called, for `upgrade finalize`. They now give admins that list, and each that is not revoked and did not answer is named. So is a cell whose nodes do not answer.

**Test.** `TestAFlushAsksEveryCellAndNamesEachRecorderThatDidNotAnswer`.

**Cost.** A recorder that is retired is named until its key is revoked.

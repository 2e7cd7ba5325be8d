# The evidence of a conviction that waited left the archive

**Found by** a reading of the code. A restore carried a conviction over a fork, but not its worker's joining, so the conviction waited. After `release` and a further restore, the worker joined and was banned, and staff had nothing to replay.

**Cause.** A node archived evidence only for bonds that were held, and at `release` it removed all other exhibits.

**Fix.** It archives that of waiting convictions too.

**Test.** `TestTheArchiveKeepsTheEvidenceOfAConvictionThatWaitsForItsWorker`, on three real nodes.

**Cost.** That evidence stays in the archive for as long as its conviction waits.

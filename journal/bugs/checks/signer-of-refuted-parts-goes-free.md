# The signer of refuted parts was never accused

**Found by** a tester. The honest workers lagged a release, and so signed no parts. A cheat signed five wrong parts, which were shown, and withheld its end.
An honest whole that contradicted them was listed beside them. If a referee reran the job, the parts got 410, but the cheat kept its bond, and made 5 of 5 segments that began over 10 s later.

**Cause.** A part was accused only if another copy of that part differed. It was held against a whole only if that was a referee's, and then only to withdraw it.

**Fix.** Every part is held against every whole of its job on the same engine, whichever comes first (`comparePartsWithWhole`). The first part of each worker that a whole contradicts is accused,
and so is the whole, unless a referee made it. That also covers a worker whose own whole contradicts its parts, and a whole that a referee's parts contradict.
A worker has one accused part at a time. If a referee's whole contains that one, it is cleared, and the worker's first wrong part takes its place.

**Tests.** `TestTheSignerOfPartsThatAWholeContradictsIsAccused`, and [the simulation](../../decisions/checks/simulated-cheats.md).

**Cost.** Each low-latency output is compared once with its own parts, in memory. A job whose parts are contradicted waits for a referee.

A reading of the code found the same mistake in takeovers. Another gateway's parts were compared only with parts that the new worker signed. They are now compared with slices of its whole.
`TestAnotherGatewaysPartsAreHeldAgainstAWholeWhoseWorkerSignedNone` shows it.

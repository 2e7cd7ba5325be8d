# A live playlist was refused if its owner died just as the store went down

**Found by** a reading of the code.

**Cause.** The backup let segments go once the ledger said that they were stored, and only then asked the owner for the tip that names them. With the owner and the store both gone, it had neither.

**Fix.** It keeps them until it has that tip, from a peer or the store.

**Test.** `TestALiveRecordingIsServedThoughItsOwnerTakesTheLastTipWithIt`.

**Cost.** A backup that cannot reach the owner reads each tip from the store.

**A wrong first try.** The backup took those segments for overdue, and began to write beside the owner. `TestRecordersCatchUpOnALineThatTheirChannelsShare` ended 120 s behind.

# A frozen relay's last burst was never listed

**Found by** a reading of real failovers. A relay that was killed had its frames listed to two before a file's end. One that was frozen always stopped at a whole segment.

**Cause.** The timer that ends a stalled segment ran only if that had begun to leave, or the stream was ahead of real time. A relay of 2 s bursts is in real time, and its segment cannot leave while the one before has no position yet.
So up to 2 s stayed in the segmenter, and were dropped as too old when the connection timed out. No backup was needed for that.

**Fix.** The timer runs whenever a stream on air has uncut frames.

**Test.** `TestAFrozenRelaysLastBurstIsListed`.

**Cost.** A relay whose burst is 0.5 s late gets a segment that is two frames short.

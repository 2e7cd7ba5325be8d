# A segment that had left the playlist died with one gateway

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading.

**How it showed.** Such a segment can be fetched for one more window. It could not if the gateway that had listed it died meanwhile.

**Cause.** The second holder dropped its copy 2 s after the segment left.

**Fix.** It keeps it as long as the first does, in the room for spare bytes.

**Test.** `TestBytesGoOnlyAfterTheirGrace`.

**Cost.** Such copies share that room with what viewers have fetched.

**Still open.** A gateway that is short of that room drops them early. Holding them would take a third more memory. `TestASecondHolderThatIsShortOfMemoryKeepsARemovedSegment` is marked as failing.

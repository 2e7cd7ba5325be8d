# An ingest process could not restart while its predecessor had had a WHIP session

**Found by** an outside test. After a hand-over the new process crashed, and every start then failed with "address already in use". The node took no encoder of any kind until the old process left, up to 12 hours later.

**Cause.** The old process keeps a connected socket on the port for each sender, and kept them until it exited. A process with nobody to take over from bound the port without `SO_REUSEADDR`.

**Fix.** Every process binds with that option, and then clears it, so a second one is still refused. A connected socket is closed a minute after it last sent anything.

**Test.** `TestThePortCanBeBoundAgainBesideAPredecessorsSenders`.

# One address could take every HTTPS handshake

**Found by** a model's reading of the newest-first order, and shown by a unit test.

**How it showed.** While one address dialled as fast as handshakes were made, a connection from another was never served.

**Cause.** The order knew nothing of addresses, and the flood was always the newest. It also pushed the others out of the queue.

**Fix.** Every other handshake is for the address that has gone longest without one. When the queue is full, the address that has the most loses one.
Turns for all handshakes would starve a CDN, which has many connections from one address. Ranking addresses by how many wait would miss a flood that keeps just one waiting.

**Test.** `TestAFewAddressesThatDialWithoutPauseKeepNoOtherOut`.

**Cost.** None measured.

# One stalled upload turned the next twelve into gaps

**Found by** a model-run test of the clients, with unchanged programs.

**How it showed.** One connection went silent half-way, and the playlist stood still for 32 s.

**Cause.** Later uploads waited for one that had shown up until its request timed out.

**Fix.** They wait until no byte of it has come for 1.2 s. One that trickles still holds them.

**Test.** `TestAStalledUploadDoesNotHoldBackTheRest`.

**Cost.** An upload that stalls for longer, and would have gone on, gets 410.

# A frozen gateway made ingest processes look dead

**Found by** a tester. For 4 s the console said that one was not serving, or that none was.

**Cause.** Each checked in at one gateway. A read just after that one froze found the process at no other.

**Cure.** It checks in at every gateway. A longer wait would not help, since the others had never heard of it, and `status` has no memory.

**Test.** `TestAFrozenGatewayHidesNoIngestProcess`. It passed on the old code while it only watched the console, whose reads seldom fall in that moment. It now also runs `status` at once.

**Cost.** One small request a second from each process to each gateway.

# A head could have thousands of lines on the ledger's port, the link's and the console's

**Found by** a model-run check of the documents against the ports. The console's port was found by looking for other servers.

**How it showed.** A head of 16 KiB in 2,000 lines was answered. net/http keeps about 100 bytes for each line, so a stranger's connection held many times its head.

**Cause.** Lines were counted only by the listener that takes TLS off for the public ports. The nodes' ports have a listener of their own, and the console had no limit at all.

**Fix.** `connlimit.BoundHeads` counts on any connection that has a counter, and the nodes' ports give one to each that speaks HTTP/1. The console has the same listener as `ops`, with 1,024 connections.

**Test.** `TestAHeadOverHTTP1MayHaveAHundredLines`.

**Cost.** None.

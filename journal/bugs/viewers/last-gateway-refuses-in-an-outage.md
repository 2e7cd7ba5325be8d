# The last living gateway refuses public video in an outage

**Found by** a tester, in 2 of 2 runs. With two of three ledger nodes and two of three gateways dead, the third answered 503 after 5 s for public segments that it held. `f416694f` served them.

**Cause.** It is the price of a fix: a gateway that may have missed a deletion, or a turn to private, no longer goes by its old copy. This one cannot tell the others' deaths from being cut off itself.

**Its kin,** with the ledger and one gateway frozen. Recorded segments got 503 in 7 of 26 and 12 of 30 requests, against none in one run of `f416694f`; the likely cause is the recorders' lease on their list of revoked keys. Live playlists get 503 where they should wait, in both releases.

**It is open,** and no fix was tried. A refusal in doubt is better than the old wrong answer. `TestTheLastLivingGatewayServesItsPublicSegmentsInAnOutage` is marked, and the kin have no test of their own.

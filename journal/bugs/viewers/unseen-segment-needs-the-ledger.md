# A gateway needs the ledger for a segment that it has not seen listed

**How it shows.** `many-gateways-squeezed` had 490 findings of P9. That run's record was not kept, so the scenario was run again, smaller, on four cores.

| Run | Findings of P9 |
|---|---|
| 20 gateways, 200 channels, and 200 busy loops on the ledger's core | 0 of 23,431 |
| 40 gateways, 400 channels, and the scenario's 30 loops | 194 of 16,075 |

All 194 were timeouts, of requests sent in the squeeze's first 15 s. None was a 404 or had wrong bytes. In 183, the gateway that was asked had served no playlist with that position.
The other 11 were not traced. The check that a channel exists can wait for the ledger too, and the gateways were short of CPU.

One finding of `empty-pockets-small` under overload fits as well: a 503 just after all ledger nodes were restarted, from a gateway that had served no playlist with the position. Another gateway had served those bytes in 2 ms.
The record has no body of the 503, and the segment's first holder had just died, so that one is not certain.

**Cause.** It is the product's, and the audit is right. A gateway learns that a segment is listed, whether it is private, and who holds it from the playlist group alone. A viewer whose reload times out moves to another gateway, which cannot ask.

**Why it stays.** Holders have a segment's bytes before it is listed. Serving by hash alone would give out unchecked or private output. A cure must let the gateway get the decided entry from one that has seen it, which is safe since a decision is final.

**Test.** `TestAGatewayThatHasNotSeenAListingServesItsBytesWithoutTheLedger`, which is marked.

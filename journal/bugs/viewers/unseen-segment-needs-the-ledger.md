# A gateway needed the ledger for a segment that it had not seen listed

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

**Fix.** A listing is final, so any gateway's view that has the position proves it, with its hashes, its holders and whether it is private.
When a read has failed, or taken 250 ms, the gateway asks the others for their last view, four at a time, while it goes on waiting for the ledger. It keeps the answer, so a channel costs one search. Playlists are never served from such a view.

| Option | Why not |
|---|---|
| Serve by hash alone | Holders have the bytes before they are listed, so it would give out unchecked or private output |
| Ask only the holders | The asker does not know who they are, and a holder does not learn of the listing unless it has viewers |
| Ask only the group's homes | Up to ten gateways, each is a home. Beyond that, a read passes over homes that are slow, as they are in a squeeze |
| Tell every gateway of every listing | Work for each segment would grow with the number of gateways |
| Sign the listing into the URL | It changes today's playlists, and a proof's URL has no room for it |

**Found on the way.** An old view served a segment for as long as a holder had it, which can be longer than the manual tells an operator to wait before purging a cache. A view that is not current now serves an entry only until 20 s after it was last known to be listed, by the group's clock.
The test on real processes then got a 404, "no such channel", which caches may keep. The channel was a moment old, and the gateway took a failed read of the ledger as word that it did not exist. Only a read that succeeds says that now.

**What stays.** A token cannot be judged without the ledger, since P12 comes first. If the only gateway that saw a listing dies during the outage, the request waits for the ledger.
A gateway asks at most 500 questions a second, since viewers can ask for positions that nobody has seen.

**Tests.** `TestAGatewayThatHasNotSeenAListingServesItsBytesWithoutTheLedger`, `TestAnOldViewOpensNothingPrivateOrAgedOut`, and on real processes `TestEveryGatewayServesAListedSegmentWhileTheLedgerIsFrozen`.

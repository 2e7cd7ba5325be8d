# A gateway that wakes gives video to a key that was revoked meanwhile

**Found by** a reading of the code, and then shown on real processes: a gateway was paused, `network revoke recorder` returned, and on waking it sent that key a segment over a link that was already open.

**Cause.** An earlier fix made a stale gateway read the ledger first, but only for admins' requests. Other roles, and all links, went by the old copy until the next read. Open links were judged again only twice a second.

**Fix.** One check, before every request and every frame from a key with a role. If neither the ledger nor another gateway has given news for 5 s, it waits for some until it has been awake for 2 s without any, and then refuses.
Questions about readiness are left out, since two gateways would each wait for the other's answer. An admin is answered after the wait, so that `tombola status` can explain an outage.

I had ruled out refusing, because such a gateway may hold a recorder's only source. That was too cautious: recorders fetch a segment as it is listed, and the refusal begins 5 s after the last listing was possible.
To demand news from the last second would be exact. But a gateway asks one other at random, with 500 ms for each dead one, so honest fetches would wait in every outage.

**Test.** `TestAGatewayThatSleptThroughARevocationGivesTheKeyNoVideo` failed in both its cases before the fix. The walk of all calls now has a paused gateway too.

**Cost.** A look at the clock and at a map for each frame between nodes. A gateway that can dial nobody, but can be dialled, keeps no copies for others after 5 s.

# A revoked gateway's proofs verify

Replaced by [expiring certificates](../../decisions/viewers/expiring-certificates.md).

**Found by** a reading of the code. A proof is checked against the network's key and nothing else. That is what lets a recording verify years later, offline, and a player verify through a CDN that it does not trust. So a thief with a gateway's key and the CDN can forge a delegated channel.

**The attempt.** [The patch](revoked-gateways-proofs.patch) gives the viewer a dated list of revoked gateways, and tries five rules on five real proofs. The gateway was revoked a month ago. The thief holds the CDN, so it picks the list, and it signs the segment's date.

| Rule | Accepts a forgery | Refuses true video |
|---|---|---|
| Refuse all that a revoked gateway signed | Live, with an old list | Its recordings |
| Refuse what is dated after the revocation | Live, with an old list; a recording that is dated early | |
| The first, and the list must be a day old at most | | Its recordings; every export that is checked offline |
| The second, with that limit | A recording that is dated early | Every export that is checked offline |
| That, and the segment must be a minute old at most | | Every recording |

No rule is right in more than three of the five cases. Retiring a gateway is a revocation too, so refusing its recordings is no rare harm.

**Why none can be.** The forged recording and the true one are the same bytes in that test: the thief has all that the gateway had. Only a second signer that saw the video at the time can tell them apart, and a recording has one already, in its recorder's manifest. So a stolen gateway alone forges no recording that `verify` passes.

**What could be had.** The last rule, for live video alone, bounds a thief to a day. Every viewer would then need a right clock and a fresh list, and all playback would stop after a day with no ledger. It is a new public format and a new duty for every player, and it was left.

**It is open.** `TestWhatAGatewaySignsLongAfterItsRevocationDoesNotVerify` is marked.

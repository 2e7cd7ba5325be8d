# Three things that a revocation does not reach

All three are open, as is [a fourth](revoked-gateways-proofs.md). They were found by reading. Each has a test that is marked as expected to fail.

## Tokens of releases that kept no makers outlive their makers

The file of a token that another token made is the same as that of one which the command made, so nothing can tell them apart.
To revoke every such token that the maker could have made would end customers' tokens that have nothing to do with it, and that cannot be undone. `token list` marks them, for staff to review.

`TestATokenOfAReleaseThatKeptNoMakersIsRevokedWithItsMaker`.

## A gateway that missed a revocation, and reaches nobody who knows of it

It [refuses every key](waking-gateway-gives-video-to-a-revoked-key.md) all but its own state, which `tombola status` needs in an outage. So a revoked admin still reads its vitals.

A network's only gateway, and gateways that hear each other, go by their copies in an outage of the whole ledger. They cannot know whether they missed a revocation. To refuse every key then would stop gateways fetching listed segments from each other (P9), and ingest processes reporting their segments (P2).

`TestAGatewayThatMissedARevocationAndHasNoLedgerRefusesTheKey`.

## A ledger node that missed a revocation, and has no leader

It still says what state it is in, and lists recorders and disputes. [Those calls](../../decisions/staff/who-judges-a-revoked-key.md#what-stays) give no video, money or secret, and an outage needs them.
Such a node sees just what it would if nothing had been revoked. So it can refuse the revoked key only by refusing every key in every outage, or if a revocation waits for every node, and then one dead node would keep a stolen key alive.

`TestALedgerNodeThatMissedARevocationAndHasNoLeaderTellsTheKeyOnlyItsOwnState` asserts that bound, and [takedowns by majority](../../decisions/viewers/takedowns-by-majority.md) closed the rest.

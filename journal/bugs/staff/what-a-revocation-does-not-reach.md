# Three things that a revocation does not reach

All three are open. They were found by reading, and no fix was built for any of them. Each has a test that is marked as expected to fail.

## A revoked gateway's proofs verify

A proof is checked against the network's key and nothing else. That is what lets a recording verify years later, and a player verify through a CDN that it does not trust.

| Idea | Why not |
|---|---|
| A signed list of revoked gateways, served beside the video | A forgery reaches a viewer only through a CDN or gateway that the thief holds, and that would serve an old list. Retiring a gateway is also a revocation, so its honest recordings would stop verifying |
| A list with the time of each revocation | The thief signs the segment's time, and would date it earlier |
| Certificates that expire | The thief dates it earlier here too, so recordings gain nothing. A live player that also compared the date with its own clock would be safe once the certificate ran out |

So no check of the bytes alone can tell a forgery from an old, true segment. The last idea would bound the harm to live video. It changes the public format of proofs and every player, and gateways would stop in a long outage of the ledger. It is the one that is left to try.

`TestWhatAGatewaySignsLongAfterItsRevocationDoesNotVerify`.

## Tokens of releases that kept no makers outlive their makers

The file of a token that another token made is the same as that of one which the command made, so nothing can tell them apart.
To revoke every such token that the maker could have made would end customers' tokens that have nothing to do with it, and that cannot be undone. `token list` marks them, for staff to review.

`TestATokenOfAReleaseThatKeptNoMakersIsRevokedWithItsMaker`.

## A gateway that missed a revocation, and cannot reach the ledger

Its link port goes by its own copy. So it gives a revoked admin its vitals, and a revoked gateway or recorder the segments that it holds, until it reaches the ledger again.

In an outage of the whole ledger it cannot know whether it missed one. To refuse every key then would stop gateways fetching listed segments from each other (P9) and recorders saving them (P11), and would blind `tombola status`.
A gateway that alone is cut off could refuse. But it may hold the only copy of a segment that no recorder has saved, and that would be lost.

`TestAGatewayThatMissedARevocationAndHasNoLedgerRefusesTheKey`.

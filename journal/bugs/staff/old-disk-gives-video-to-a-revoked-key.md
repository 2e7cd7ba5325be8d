# A node on an old disk gave private video to a revoked key

**Seen.** A tester brought a ledger node back on a disk from before a revocation, with no quorum to catch up from. It answered the revoked admin's `GetEvidence` with a private channel's source.
A walk of every call then showed the same for the docket, so a revoked referee could read a dispute's source or file a ruling, which other nodes would copy. A recorder that had missed the feed let a revoked admin read and delete recordings.

**Cause.** Each went by its own copy of the revoked keys, with no proof that it was current.

**Fix.** They ask the leader for its list, and answer 503 without one. [The decision](../../decisions/staff/who-judges-a-revoked-key.md) names the four calls that still answer in an outage.

**Test.** `TestNoCallOrRouteGivesTheOldAnswerOnceAChangeHasReturned` and `TestAListOfRevokedKeysIsNeverUsedPastItsLease`.

**Cost.** While the money group has no leader, nobody with a role reads evidence or recordings, and no node takes a dispute. Gateways keep those on disk until then. Each node and recorder in use makes one more call a second.

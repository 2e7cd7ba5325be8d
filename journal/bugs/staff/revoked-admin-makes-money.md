# A revoked admin key made money after the ledger restarted

**Seen.** A tester revoked an admin, and killed and restarted every ledger node. `account fund` with that key, begun after the revocation had returned, then created 1,000,000. It worked for 13 of 18 keys.

**Cause.** The key was judged once, at the port, by what the node had applied. A node that has just started has not applied the end of its log. It then held the call until it led, and the machine judged only gateways again.

**Fix.** Every call is judged after that wait, by a read index or by the leader's list. From version 7 a command also names its caller, and is refused where it is applied. [The decision](../../decisions/staff/who-judges-a-revoked-key.md) has the rest.

**Test.** `TestNoCallOrRouteGivesTheOldAnswerOnceAChangeHasReturned` and `TestACommandThatWasLetInBeforeItsCallersRevocationIsRefusedAfterIt`.

**Cost.** One more read index for each call of an admin, and a role and a name in each of its commands. A revocation takes at least a second to return.

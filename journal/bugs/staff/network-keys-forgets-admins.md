# `network keys` forgot admins at a restart

**Seen.** A tester had a second admin fund an account, and restarted the ledger nodes in turn. The list then left that admin out, and `network revoke` said that there was none of that name.

**Cause.** The list came from each node's memory of who had connected.

**Fix.** From version 7 the money group keeps the role and name of everyone who has asked for a change, and the list has those too. A key that has only ever read is still listed only by nodes that it has called since they started.

**Test.** `TestEveryAdminThatHasMadeAChangeIsRemembered`.

**Cost.** One field in the snapshot, with an entry for each name.

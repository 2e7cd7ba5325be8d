# Gateways went on using revoked recorders

**Seen.** A tester cut both recorders off from the ledger, and revoked them. 15 s later, gateways still served what they gave.

**Cause.** A client keeps its last list of recorders while a ledger node's is empty, since that node may have just started. A list is also empty when all are revoked.

**Fix.** The answer names the revoked recorders. A client remembers those for good, and leaves them out of its last list and of every later one.

**Test.** `TestARevokedRecorderIsNotUsedThoughItIsTheLastOrANodeStillListsIt`.

**Cost.** One field in the answer.

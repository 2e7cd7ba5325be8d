# A console answered for up to 4 s after its key was revoked

**Seen.** In a reading of the code. It learnt of a revocation only at its next read of the network. A gateway that had been paused likewise gave a revoked admin its vitals before it had read the ledger again.

**Fix.** A console asks the ledger before it answers, at most once in the second that a revocation waits. A gateway whose copy is stale does so before it answers an admin.
Each gives up after 250 ms, since staff need both most in an outage.

**Test.** `TestAConsoleLocksOnceItsKeyIsRevoked` covers the lock. No test shows that it comes at once, since that would fail on a machine that takes over 250 ms to answer.

**Cost.** Both answer up to 250 ms later in an outage.

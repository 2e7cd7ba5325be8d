# An ingest process blamed a cut-off gateway for being no gateway

**Found by** a tester, in the log of `tombola ingest`: the link port "answered 503, but not as a gateway does".

**Cause.** A gateway that reaches neither the ledger nor another gateway cannot tell whether a key is revoked, and refuses it. That refusal lacked `Tombola-Refusal`, so its words were thrown away.

**Fix.** It is written as every other refusal is, with the cause `unavailable`.

**Test.** `TestAGatewayThatCannotJudgeAKeyNamesItsRefusal`, on real processes. It failed before.

**Cost.** None.

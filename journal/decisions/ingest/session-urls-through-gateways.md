# A request at a WHIP session's URL reaches its process through a gateway

**The problem.** Behind a balancer, a `GET` or a `DELETE` of a session's `Location` may come to any machine, and all but one answered 404. So `DELETE` left the camera on air. Our page could not learn of a `channel end`, and went live again. Within one machine [an abstract socket](../../bugs/ingest/whip-session-is-lost-to-its-url-at-a-hand-over.md) had mended that.

| Option | Judgement |
|---|---|
| `Location` names the machine | Each machine would need a public name and a certificate, which is what the balancer is there to spare |
| The id has the machine's address | Anyone could then have an ingest process dial any address, unless the id were signed. A revoked key would still sign |
| The ledger lists each process's own address, and they call each other | A new field and a new version's rules. Their ports may take only the balancer's connections, with or without TLS |
| Each check-in lists the sessions that have ended | A page asks within 250 ms of the end, and would be told that all is well |
| **A gateway keeps the request for the process's next check-in** | Chosen. Every process already checks in at every gateway each second, over mutual TLS |

The id begins with the name of the process's run. A gateway that has not heard from that run in 3.5 s refuses at once, and the next is asked. If none has, the answer is 503 and not 404, since the process may only be cut off. The abstract socket is deleted: a process that has handed over still checks in.

**Cost.** Such a request takes up to 1 s, where the socket took a millisecond, and needs one gateway of this version. With older gateways it gets 503. A request at the session's own process costs what it did. Each process passes on 64 at a time, and a gateway keeps 256 for a process.

**Tests.** `TestASessionsURLAnswersAtAnotherMachineBehindItsBalancer`, `TestAGatewayPassesARequestToTheProcessThatHasTheSession`, and `TestABrowserGoesLiveFromItsCamera`, which ends a channel after a take-over.

# Two kinds of result were never handed in on the next link

**Found by** a model-run test of the core, which tried to break [the handing in of results](silent-worker-loses-pay.md).

**How it showed.** A worker's line was dead for 10 s from just after a trailer. With a 2 Mbit/s source it was paid 0 of 64, and with a tiny one all. It was also paid nothing if the gateway was paused for 45 s, where 15 s cost nothing.

**Cause.** A result was kept only from when its last piece was given to the connection, and a full socket takes none. And the kept results belonged to the route, which ends when the ledger has not heard from the gateway for 30 s.

**Fix.** Every signed result is kept when its link ends, by the worker and under its gateway's incarnation, for the 2 minutes in which it can be asked for. A new link to that incarnation does the same for an old one whose end has not been heard.

**Test.** `TestResultThatNeverLeftIsKeptThroughItsGatewaysAbsence`, in `internal/worker`.

**Cost.** Up to 32 MiB for each gateway that has gone, for 2 minutes.

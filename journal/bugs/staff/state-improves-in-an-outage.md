# The network's state improved a minute into a gateway's outage

**Found by** a model-run test of the console.

**Cause.** A playlist ends after a minute of silence. Only a live channel could be `gateway lost`, so the dead gateway's channels became `off air`, and "degraded" became "at risk".

**Fix.** The ledger now says how long a broadcast that timed out has been silent, and when each gateway last reported. A channel that fell silent together with a gateway that still does not answer stays in trouble.

| Considered | Why not |
|---|---|
| The console remembers them | `tombola status`, and a console that has restarted, would disagree with it |
| Store each channel's gateway | Exact, but a new field of the snapshot, and it would still need the time: a channel that the same gateway lost last week is not in trouble |

A channel whose encoder vanished at another gateway within those 12 s is counted too, unless that gateway still remembers its broken connection.

**Found with it.**

- One account without money made the network "degraded". Alerts about accounts now have a state of their own. A rule for "most channels are unfunded" was left out: the alert is still shown, and the network is not at fault.
- A channel said "run dry" for 15 s after its account was funded, because its last refusal still counted. That now counts only while the account cannot pay.
- A restarted ledger node looked like one without a leader, so the alert blamed the links. A node now says that it is recovering.

**Tests.** `internal/admin/status/truth_test.go`, and `e2e/consolelinks_test.go`.

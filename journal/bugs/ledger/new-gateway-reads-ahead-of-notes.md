# A gateway that started in an outage served playlists without their gaps

Replaced by [marks](../../decisions/ledger/marks.md).

**Found by** the outside checker, in 29 gaps of one run. All gateways were cut from the ledger for 10 s, and one was restarted meanwhile. It answered viewers a second before the others.

**Cause.** After an outage, [reads wait 1 s](read-overtakes-another-gateways-note.md) for the other gateways' notes. A gateway that had never heard a leader knew of no outage.

**Fix.** Every gateway holds its viewers' reads until 1 s after it has first heard a leader.

A first fix held them only if that leader had taken over 1 s to come, and so missed a gateway that starts as the outage ends.
The leader could say whether a wait is needed. But after a cut it would have to remember who is still to come, and a new leader cannot, so we kept the one rule.

**Test.** `TestAGatewayThatStartsAsAnOutageEndsWaitsForTheOthersGapReports`, with a ledger that was down and with gateways that were cut off.

**On the way.** `TestEveryGatewayRestartsInTurnAndNothingIsLost` then failed. Each gateway said that it was ready while it held reads, so the next was stopped, and for a moment none answered. `/readyz` now waits too.

**Cost.** A gateway is ready a second later.

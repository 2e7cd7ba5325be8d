# A gateway that started in an outage served playlists without their gaps

**Found by** the outside checker, in 29 gaps of one run. All gateways were cut from the ledger for 10 s, and one was restarted meanwhile. It answered viewers a second before the others.

**Cause.** After an outage, [reads wait 1 s](read-overtakes-another-gateways-note.md) for the other gateways' notes. A gateway that had never heard a leader knew of no outage.

**Fix.** One that has had to wait over 1 s for its first leader waits for the notes too.

**Test.** `TestAGatewayThatStartsInAnOutageWaitsForTheOthersNotes`.

**Cost.** Its first viewers wait 1 s more. A gateway that starts within a second of the outage's end still does not wait. To cover that, every start would have to.

# A publisher's word could waive a check

**Found by** a model's reading of [the takeovers' design](../../decisions/gateways/takeovers.md), and shown with real ledger nodes on a simulated network.

**How it showed.** One gateway passed a trailer on and died. The publisher told the next that no other had been sent the trailer, and that gateway's listing stood unchecked. Outputs that had just failed a check at the first could so be listed.

**Cause.** A resent segment is checked in full unless its trailer went to one gateway only. Only the publisher said whether it had.

**Fix.** The word now counts only where the playlist group bears it out. The answer to a lease says how long the position has left. If the segment's end was still over 100 ms away, by the first gateway's own lease, that gateway has passed no trailer on: for an earlier end it must first open the position, and hear that it has. The second must also have held the position ever since.

Ignoring the word altogether would have been simpler, and would double the work of every takeover.

**Test.** `TestAPublishersWordWaivesNoCheckOnceAnotherGatewayMayHavePassedATrailerOn`, in `internal/ledger/playlink`.

**Cost.** A segment that is taken over in its last 100 ms, or after its end, is checked in full. One that ends over 100 ms early waits for a commit before its workers get its last chunk.

# A gateway with two links to a leader was taken for gone

**Found by** a model's reading, and by a model-run test of the core whose script was lost. It was shown again with real nodes on a simulated network.

**How it showed.** A gateway had a second link to the leader, by the address that the leader gives for itself. When that link closed or fell silent, another gateway was given its position at once. The first was still sure of it, so both would buy the segment.

**Cause.** The leader kept one link for each gateway: the last to send its first echo. That can also be an old link whose bytes were held up.

**Fix.** It keeps them all, and a gateway is gone only when each is. It asks for a position on all of them. The gateway answers only on the link that carries its commands, so that a release cannot arrive after a later request.

**Test.** `TestAGatewayIsNotGoneWhileOneOfItsLinksIsAlive`, in `internal/ledger/playlink`.

**Cost.** None.

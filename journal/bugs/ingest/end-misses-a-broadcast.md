# `end` missed some senders, and stopped others

**Found by** a model-run test of the clients. Only the name of its script was kept, so the cause is from reading.

**How it showed.** It missed an encoder that had connected and was not yet on air, and did not at once stop a broadcast from before there were bars. If it reached the playlist group late, it stopped the next broadcast.

**Cause.** Nothing tied an order to a sender. The group ended whatever was on air when the order came, but spared an old broadcast, since the orders of its time are passed on again at an upgrade. Gateways also stopped the last broadcast that they knew of.

**Fix.** A gateway notes the count of orders when it admits an encoder, and refuses the start if that has risen. A start carries the count, and the group spares it from orders up to that. A node says whether an order is new, and a new one ends an old broadcast too. Gateways no longer close the playlist.

**What failed.** Making the count leap at the first new order would have needed no flag. But `redo` raises it by one, and the test of restores saw the two differ.

**Test.** `TestAnEndReachesAnEncoderThatIsNotYetOnAir`, `TestAnEndReachesABroadcastThatBeganBeforeAnUpgrade`, and the transcripts `bars.txt` and `upgraded.txt`.

**Cost.** Nine bytes in a start or a bar. A node that learns of an order only from a snapshot takes it for an old one.

# Clips failed during an upgrade in random order

The cause is [a bug of `6ed46092`](deleted-clip-took-live-segments.md), in a recorder that was not upgraded yet. The upgrade has no part in it.

**How it showed.** A network of `6ed46092` with four channels on air was upgraded to `54671024` node by node, in a random order. It went back, was upgraded again, and was finalized.
A clip was asked for at each of 26 steps. Three of those requests failed with "no recorder answered", and some steps took about 20 s where most took 5. No segment was lost, and there was no gap.

**Trace.** The same order failed again, in 2 of the first 7 steps. Each time the recorder that refused was the channel's owner, and still ran `6ed46092`. Once it also logged that the recording had lost three segments.
The script deleted each clip at once. That recorder then takes the clip's tombstone for the channel's newest pack, and so finds its live recording too short to show.
The script had not checked that channel's recording for gaps, so the loss went unseen.

**Control.** `6ed46092` with only that bug's three-line fix, in the same order: no clip of 26 failed, and no recording lost a segment.

**Wrong guess.** Every failure had followed the restart of a ledger node, so the recorders' lease was suspected first.

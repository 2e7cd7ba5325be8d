# A channel moved before its recorders had stored it

**Found by** two outside tests. In one, a cell's recorders were away for 100 s, and the channel moved 0.2 s after they started: the last three or four segments were lost. In the other, they restarted while the store was down: six channels lost 13 segments each, which had been on two disks.

**Cause.** The move went by the age of each recorder's oldest segment. A recorder that has just started says 0 before its first feed, and dates its spool anew. A node that has just started knows no recorder, and took that for a yes.

**Fix.** Only positive word releases a channel. Feeds name each channel that is to move. Its owner reads the store, and tells every node once the recordings are closed, nothing is queued, and no other recorder holds anything. The node holds that word's position against the playlist's end. This deletes `HasStoredAllOlderThan` and the move's own 70 s.

If no recorder has been heard for five minutes, and the gateways have dropped the segments, the channel leaves without the word. A disk that returns after that [loses nothing](../../decisions/recording/deleting-on-proof.md).

**Tests.** `TestAChannelLeavesItsCellOnlyOnceItsRecordingIsStoredAndClosed`, `TestWordThatAChannelIsStoredDoesNotCoverItsNextBroadcast`.

**Cost.** A recorded channel does not move while the store is down, even if it has long been stored, or while its owner runs the last release. In calm it moves as soon as before.

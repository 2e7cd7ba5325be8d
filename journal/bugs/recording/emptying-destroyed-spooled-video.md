# Emptying a cell destroyed the video on its recorders' disks

**Found by** an outside test. A cell's site lost the store for 30 s, and then its power. Staff emptied the cell, and its recorders came back with their disks. 16 of 22 listed segments were in no recording, and both recorders deleted their copies without a word. With the recorders alive, the one recording became four or five.

**Cause.** There were three.

- The heir closed the open recording at once, without asking whether any recorder held more of it. It did so again after each pack that one added.
- A recorder deleted whatever lay before its channel's newest recording.
- A segment went to the disk only when it was 15 s old, even in an outage of the store. We missed this one at first: with the other two mended, the test still lost 8 of 23.

**Fix.** [A recorder deletes only on proof](../../decisions/recording/deleting-on-proof.md). The heir stores what it is brought, and waits 30 s for that. What comes later gets a late recording. While a channel's oldest segment is overdue, each new one is spooled at once.

**Tests.** `TestWhatALostCellsRecordersBringBackIsStoredOnce` fails without any one of the three. The outside test now loses 0 of 22, and with live recorders 1 of 23, which is marked as a gap.

**Cost.** After an emptying, a channel's next recording begins 30 s later. Its segments wait on the disks, and none is lost.

**Still open.** If the whole site goes while the store works, the up to 10 s since the last pack were only in memory (`TestASiteThatIsLostWholeInCalmLosesTwoSegmentsAtMost`, marked as failing). Only spooling and syncing every segment would keep them. [That was built](../../decisions/recording/custody.md#against-always-spooling), without the syncs, and took over twice the recorders' CPU.

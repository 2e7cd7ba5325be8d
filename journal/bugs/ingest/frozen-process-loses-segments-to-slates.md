# A frozen ingest process lost up to three segments to slates, two of them with no gap

**Found by** a try at the known cost of one segment. Three channels with slates and one without shared an ingest process.

| Frozen for | Segments lost without a slate | With one, before | Now |
|---|---|---|---|
| 5 s | 0 | 1, 2 and 2 | 0, 0 and 0 |
| 7 s | 1 | 2, 3 and 1 | 1, 1 and 1 |

Each is one run. Every channel showed one gap, however many it lost.

**Causes.** A process that wakes has several segments in flight, and slates have their positions. The first to be refused started a new broadcast, and kept positions for itself and the later ones. If that was not the earliest, the earlier ones got none, and vanished. The same could follow a restore. A test even required that loss, as the price of order.

And the segment that had begun was a gap, since the first slate makes it one. That is right for a dead process, but this one could still have been in time.

**Fix.** A flight restarts its broadcast only once the earlier ones have their answers. From version 9, the begun segment gets the same refusal as the rest, and so follows the slates. That needs it to be under 5 s old, with no part shown and nothing listed after it.

**Tests.** `TestARestartSkipsNoEarlierSegmentWhoseRefusalComesLater`, `TestSegmentsThatMoveToANewBroadcastKeepTheirOrder`, `TestASegmentThatASlateCutShortFollowsItIfItIsStillInTime`.

**Cost.** A restart waits for the slowest earlier answer. The playlist still shows a gap where the begun segment was.

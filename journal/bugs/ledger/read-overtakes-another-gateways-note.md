# After an outage, a read overtook another gateway's note

Replaced by [marks](../../decisions/ledger/marks.md).

**Found by** an outside check, in 12 to 28 of 1,010 uploads, and by `paid-gaps` in 2 of 30 busy runs. [An earlier fix](read-overtakes-a-waiting-note.md) left it.

**Cause.** Gateways find a group that is back at different times. The first one's viewers read a playlist that lacks the gaps of which only a later one knows.

**Fix.** A gateway that has heard no leader for over 4 s holds its viewers' reads for 1 s after it does, and reads again. Only reads that began 5 s into the silence are held, since nothing unheard is overdue sooner.

The plan was for the leader to wait until each linked gateway had sent its notes. But a node that has restarted does not know who is still to come, so it needs the fixed time anyway.
And any answer proves a read, so it would have to hold back the answers to leases too.

**Test.** `TestAViewersReadWaitsForOtherGatewaysGapReportsOnlyAfterALongOutage`.

**Cost.** After such an outage, cut or pause, playlists come 1 s later. Segments do not wait. A gateway that takes over 1 s longer than the others is still overtaken, which [a slow dial](gap-waits-for-a-slow-dial.md) could bring about.

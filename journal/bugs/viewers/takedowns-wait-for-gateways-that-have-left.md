# Takedowns waited ten minutes for gateways that had left

An outside test found it. Five of eight gateways left, and the ledger's leader restarted within 10 s. No takedown was then confirmed for 10 minutes. If the whole ledger died in those 10 s, the three that stayed served nothing.

A gateway that had stopped stayed a witness for 10 s, and only the leader's memory said that it had stopped. The next leader assumed the worst, though the log had its `Leave`.

- The leader now asks the log about each witness that is quiet. One whose process has left, or has been replaced at its address in another cell, counts as gone, 5 s after the leader learns that.
- One that has stopped is dropped from the list at once, as long as three remain. The 10 s are there so that a rolling restart of two never leaves a list of one.

A gateway that stops without leaving is still known only to the leader's memory. With the quicker drop, that matters for about a second.

`TestANewLeaderWaitsOnlyALeaseForWitnessesThatTheLogShowsToBeGone` and `TestWitnessesThatLeaveAreDroppedAtOnceWhileThreeRemain` show the two halves.

The quicker drop changed the runs of the witnesses' simulation, and 1,000 seeds no longer caught one planted fault: a ledger that does not wait out a leaver's word. The test now also plays that story by hand.

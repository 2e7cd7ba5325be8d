# `finalize` was refused for a cell's referee that was running

**Found by** an outside test of an upgrade, in three runs of three. After its cell had been down for 14 s, the referee "is not connected", until it was restarted.

**Cause.** Only a connection to the money group's leader counted. Any ledger node answers a referee's polls, and a cell's referee asks only its cell for disputes, so it may never call that leader. The cell's own list of who is connected was fetched, and all but its members thrown away.

**Fix.** A node that the money group does not hear counts as its cell describes it.

**A wrong guess.** The finder and I both blamed the cell's outage, and two tests that were built on it passed without the fix. The referee's log had no trouble at all.

**Test.** `TestACellsRefereesCountAsConnectedWhicheverLedgerNodeTheyPoll`.

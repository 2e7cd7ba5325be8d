# `viewers` fell to zero when a gateway died

**Found by** an outside test. 60 viewers went on at another gateway and missed no segment, and `viewers` was 0 for 5 to 9 s.

**Cause.** A count stood for 35 s at its gateway, but the ledger dropped a gateway's last report after 15 s. The next gateway needs over 20 s for the two counted segments that a channel's count takes.

**Fix.** A report says how old each count is, and the ledger keeps each for the rest of its 35 s. The second time limit is gone.
Reports are filed under the gateway's run, since the first report of a restarted gateway would otherwise replace what it had counted before.

**Cost.** About 4 bytes for each count. The last counts of a dead gateway of version 8 stand for 35 s, since it says no age.

**Test.** `TestViewersWhoGoOnAtAnotherGatewayAreCountedThroughout`, with a death at each of 30 seconds.

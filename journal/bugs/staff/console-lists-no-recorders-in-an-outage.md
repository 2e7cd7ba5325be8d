# Without a quorum, the console said that there were no recorders

**Found by** a tester, who stopped two ledger nodes. A tile also said 0 of 3 nodes, beside an alert that said 1 of 3.

**Cause.** Only nodes that serve are asked for the recorders, and no answer was taken for an empty one. The tile counted nodes that serve, and the alert those that answer.

**Cure.** The table says "Unknown", and the tile gives both counts when they differ.

**Test.** `TestConsoleTablesSayWhatStatusDoes`.

**Cost.** None.

# A nearly dry account is refused for a few seconds after its channel moves

**How it shows.** `empty-pockets-small` issues 0.81 to 0.83 of the deposits before each account's first refusal, against a target of 0.9. `0855db6f` misses it too.

**Cause.** With 100 accounts it issued 0.76, and 0.95 without the scenario's blackout of the ledger, in one run each. Most first refusals came within a second of the ledger's return.
In the two accounts that I traced, the publisher had turned to another gateway, while the first held about four segments' worth in unused books. Those go back after 3 s unused.
So three segments were refused, and the same money then bought five or more.

**Not changed.** No money is lost, and both audits were clean. It touches only an account with about 10 s of funds left, which is told to add to its deposit a few seconds early.
A publisher could try its last gateway again before it takes that refusal as final. That is one more rule in its failover, and would list no more video for the money.

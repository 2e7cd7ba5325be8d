# A nearly dry account is refused for a few seconds after its channel moves

**How it shows.** `empty-pockets-small` issues 0.81 to 0.83 of the deposits before each account's first refusal, against a target of 0.9. `0855db6f` misses it too.

**Cause.** With 100 accounts it issued 0.76, and 0.95 without the scenario's blackout of the ledger, in one run each. Most first refusals came within a second of the ledger's return.
In the two accounts that I traced, the publisher had turned to another gateway, while the first held about four segments' worth in unused books. Those go back after 3 s unused.
So three segments were refused, and the same money then bought five or more.

**Fix, for publishers.** One that is refused for funds away from its channel's usual gateway tries that one again, once. With 100 accounts the share rose from 0.87 to 0.94, in one run each, side by side on four cores.
`TestAPublisherThatIsRefusedForFundsAfterAFailoverGoesBackOnce` shows it. It costs such a segment one more push.

**What stays.** The sender may be no publisher, or the money may be at a gateway that it cannot use. No money is lost, and it touches only an account with about 10 s of funds left. `TestAnAccountIsNotRefusedWhileAnotherGatewaysBooksHoldItsMoney` is marked.
The ledger could ask for untouched books back while the segment waits, which was not built. It would not end the refusals: a book that has one ticket must keep its whole prize until the draw, and so must any book of a gateway that does not answer. To spend that money elsewhere would break P6.

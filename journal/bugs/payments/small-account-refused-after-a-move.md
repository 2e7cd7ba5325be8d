# A nearly dry account is refused for a few seconds after its channel moves

**How it shows.** `empty-pockets-small` issues 0.81 to 0.83 of the deposits before each account's first refusal, against a target of 0.9. `0855db6f` misses it too.

**Cause.** With 100 accounts it issued 0.76, and 0.95 without the scenario's blackout of the ledger, in one run each. Most first refusals came within a second of the ledger's return.
In the two accounts that I traced, the publisher had turned to another gateway, while the first held about four segments' worth in unused books. Those go back after 3 s unused.
So three segments were refused, and the same money then bought five or more.

**Fix, for publishers.** One that is refused for funds away from its channel's usual gateway tries that one again, once. With 100 accounts the share rose from 0.87 to 0.94, in one run each, side by side on four cores.
`TestAPublisherThatIsRefusedForFundsAfterAFailoverGoesBackOnce` shows it. It costs such a segment one more push.

**What stays.** The sender may be no publisher, or the money may be at a gateway that it cannot use. No money is lost, and it touches only an account with about 10 s of funds left. `TestAnAccountIsNotRefusedWhileAnotherGatewaysBooksHoldItsMoney` is marked.
The ledger could ask for untouched books back while the segment waits, which was not built. It would not end the refusals: a book that has one ticket must keep its whole prize until the draw, and so must any book of a gateway that does not answer. To spend that money elsewhere would break P6.

## Calling books back, measured

`calling-books-back.patch` runs the real ledger and two payers on the simulated clock. Each of 60 accounts has 6,500 to 12,400, sends ten segments, and then moves to the other gateway. Its call-back costs no time, so no real one could do better.

| After ten segments | Refused at once, of 60 | Further segments before the first refusal, in all |
|---|---|---|
| It stays | 2 | 312 |
| It moves | 9 | 298 |
| It moves, and the first gateway gives its books back | 2 | 314 |
| The first gateway dies | 9 | 248 |

So I was wrong above: for a living gateway, a call-back would win back all that the move costs. That is a quarter of a segment for each account, at the very end of its money. It can do nothing for the larger loss, whose books may have tickets that nobody has seen.
My first measure counted refusals that were followed by a listing. It told nothing, since escrow comes back at every draw, move or no move.

It is still not built. The ledger reaches gateways only by the feed that all of them read, a dry account is refused once a second at each, and a change of an account makes them ask again. So it needs a message of its own, a report out of turn, and a wait in `Admit` for both.

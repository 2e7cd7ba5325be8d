# An account with uneven frames was refused with 40% of its deposit unspent

**Found by** a model-run test of bonds and deposits.

**How it showed.** A deposit of 20,000 pays for 80 s of 720p30. With timestamps that jitter by 12 ms, the encoder was refused after 48 s. With one frame in ten dropped, it was after 60 s. The rest sat in escrow for ten minutes.

**Causes.** A ticket is issued at a segment's first frame, for the price that its header suggests. If the trailer's price differed by even 1, every job got a whole new ticket and the first was void. So such a segment took twice its price out of the books.
And a void comes back only at its book's draw, which the gateway set by the size of book that it asked for. A poor account was granted one segment's worth, used it in 2 s, and waited ten minutes.
No test saw it, because every test source had even frames.

**Fix.** Only the difference moves. A cheaper job has the end of its ticket made void, and a dearer one gets a second ticket. The receipt still names the first, so proofs are unchanged.
The assignment now states the rate, so that the worker knows how much of its ticket stands. A draw is set by the prize that the ledger last granted.

| Considered | Why not |
|---|---|
| Keep replacing tickets, and only draw sooner | It needs no new protocol, but half of every book is still void, and a dry account still needs twice the room |
| Issue each first ticket too large, and cut it down | No margin covers a source whose picture is unknown at its header, and the margin is void for even sources too |

The same sources are now refused with 8% and 3% unspent, in one run. What is left is the ends of small books, and the [spare](dry-account-gets-gap.md).

**Tests.** `TestOnlyTheDifferenceOfAPriceIsIssued` and `TestSecondTicketIsVoidWithTheFirst` in the scheduler, and `TestSmallBookIsDrawnSoon` in payments.

**Cost.** The workers' protocol is now `tombola-work/3`. A worker of the last one is told to upgrade.

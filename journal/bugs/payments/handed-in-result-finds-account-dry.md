# A result that was handed in late went unpaid if its account had run dry

Replaced in part by [the network's fund](../../decisions/payments/fund.md).

**Found by** a model's reading of [the handing in of results](silent-worker-loses-pay.md), and then shown on real processes.

**How it showed.** A proxy held a worker's bytes for 45 s, just as it delivered four results. The account's owner withdrew everything meanwhile. The worker handed in jobs priced 64, and was paid nothing.

**Cause.** The first tickets were made void when the link ended, which freed their money for anything else. The new ones had to come from whatever the account had left.

**Fix.** The gateway now covers each task that a later link may answer: it buys a book of exactly that price, and voids the first ticket only once it has that. A result that is earned gets the whole book as its ticket. Otherwise the book is all void, and goes back at once.
While the ledger has no money for a cover, the first ticket stands, up to three rounds before its draw. The cover is asked for again each second, and ahead of any new segment's books.
The same run now pays 64.

The scheduler names all of its debts each second, and the payer gives back every cover that is not named. So no way for a task to end can leave one behind.

| Considered | Why not |
|---|---|
| Hold the price back in the account's open books | Those close within seconds when an account is poor, and a void slice comes back only if the draw falls on it |
| Let the first ticket stand through its draw, since books can wait for voids | A worker would learn whether it had won before it handed anything in, and would transcode only the winners |
| Let it stand, and hold only its book back until the result can no longer come | That too shows the worker its draw. And an account is usually dry only because its money is in such books, so it would be refused for 2 minutes more |
| Pay from the reserve | That may be empty too, and must not pay for first jobs |
| Draw all of a poor account's books 2 minutes later | Its void money would be locked for as long, and it would again be [refused with much unspent](refused-with-third-unspent.md) |
| Cover results that wait for the allowance of one in 20 | They may be copies, and a copier could lock an account's money for an hour |

**What is left.** An account can be dry already when the link ends, and stay so, with the worker away past the first ticket's draw. That ticket is then the only money there is. If it stands through the draw, the account pays for a result that usually does not exist.
The loss is one worker's tasks on that account's last segments, and is made good if the account has money within the hour. `TestResultThatIsHandedInAfterItsDrawIsPaidThoughItsAccountWasDryAllAlong` is marked as failing for that.

**An attempt at the rest, which failed.** The first ticket was left standing until its result came or could no longer come, however near its draw. That takes one condition out of `MayVoid`.
It was run on real processes, with an account that was emptied before its worker's link ended, and a worker that was away for 100 s. The worker was paid in all 6 runs, where it had lost its pay in 2 of 5.
But a gateway reports only one round, its first that is unsettled, and the leader then puts off that round and each later one by 20 s. In three runs of 111 s the whole network had 35 to 37 rounds, where it had 54.
So any tenant with an empty account and a worker of its own could hold up everybody's draws, payouts and withdrawals for as long as it liked. And after the first 20 s the draw is made anyway, so the worker knows whether it has won before it hands anything in.

**Why the ticket's own money cannot do it.** At the draw, the book's prize goes to whoever holds the point. So the money is still there afterwards only if the point fell on a void, and the point is public.
Take two runs that are the same until the draw: in one the worker has a result and returns, and in the other it is dead. The gateway has four choices.

| At the draw, the ticket | What breaks |
|---|---|
| Is void, as now | The live worker is paid only if money comes back |
| Stands for good | The account pays the dead one, against P10 |
| Stands, and its draw waits | Everyone's draws wait, since a round has one seed |
| Is drawn, and its payout waits | A worker need only finish its winners |

Two designs escape that, and neither was built. The ledger could move one book to a later round, which is a new command in its log.
Or every ticket could have its cover before it is issued, since an owner can withdraw at any moment. That is a book for each job, where tickets exist so that the ledger has one for a thousand.

**Tests.** `TestResultThatIsHandedInIsPaidThoughItsAccountHasRunDry` and `TestTicketThatADryAccountCannotCoverIsVoidOnceNoResultCanCome` in the scheduler. `TestACoveredDebtIsPaidThoughSegmentsTakeAllElse` and `TestACoverGoesBackWhole` in `internal/gateway/payments`.

**Cost.** One book on the ledger for each task that had its trailer when its link ended, in escrow for up to 2 minutes. The first ticket's void comes up to a second later. A gateway that dies leaves its covers in escrow like its other books.

# The ledger keeps what a dry account owes its workers

**The problem.** A ticket is made void when its worker's link ends, and the result can still be handed in. If the account is dry by then, [a pledge](pledges.md) pays for it. A pledge fails if the fund is empty, or if the ticket has been drawn.
Two bugs were then each other's price. Either the fund lent with no pledge, and a tenant with its own workers kept up to 20,000, which breaks the bound on payouts. Or the honest worker's debt lapsed in its gateway's memory.

| Option | The tenant gains | The honest worker | Why not |
|---|---|---|---|
| As it was | 20,000 an account | Unpaid if the fund is empty, or the link ends after the draw | |
| `max_advance` of 0 | 0 | Unpaid in those cases, and after the ledger's trouble too | It moves the loss |
| Let the first ticket stand, flagged, if no cover can be bought | 0 | Paid at once | So is every withholder, whenever an account is dry and the fund is empty, as a new network's is. Money paid to a cheat is gone |
| Refuse jobs until each ticket has a second price in escrow | 0 | Paid | A void comes back only by luck, and a job can be cancelled eight times. No multiple is both safe and usable by a small account |
| Take a pledge after its draw, if the gateway chose it before | Up to the tickets in flight | Paid if the fund has money | A paused gateway cannot know that it chose before |
| Sell the book with no escrow | 0 | Holds a ticket that may not pay | "Every valid win is paid in full" |
| **Arrears** | 0 | Paid from the next money, or on approval | |

The first and the last rows are from tests. The others are from reasoning, and were not built.

**The design.** Once a debt is earned, its cover's order names the worker and the job's charge. If the ledger cannot sell that book, it keeps the order, and the gateway forgets the debt.
When the account gets money, in its deposit or its reserve, the ledger fills the order itself: an ordinary book, under the order's id, that this worker wins in the next round. So holds, refunds, statements and repeats need no case of their own.
`fund approve` beyond an account's refunds advances the rest, for one that will never be funded again. An account cannot be deleted while it has arrears, since it could then never be funded. If they come after its deletion, the approval still works.

**A wrong first version** paid arrears before it collected the fund's advance, so that workers came first. An advance that is left over comes back through the deposit, and the tenant's own arrears would have taken it. `TestAnAdvanceThatIsLeftOverPaysNoArrears` keeps the order.

**A second mistake** was found by a tester. A repeated order whose arrears had been paid meanwhile got that book as a sale. Its gateway found it too near its draw, and ordered again, so the worker was paid twice. Such a book now says what it is for, and the repeat gets the first answer.

**What it costs.** A list in the snapshot, and a field on accounts. A dry account gets no new jobs, so the list is bounded by what it had in flight.
The worker gets no ticket for arrears. Its operator's statement counts them as issued, and as bad luck until they are paid.
Until the upgrade is final the ledger keeps none, and a new gateway asks for no advance, so such a debt waits in memory for a deposit.

**Mended since:** [arrears that both balances paid](../../bugs/payments/split-arrears-go-back-to-the-deposit.md), [a debt that dies with its gateway](kept-debts.md), and [the audit](../../bugs/tests-and-docs/audit-does-not-know-arrears.md).

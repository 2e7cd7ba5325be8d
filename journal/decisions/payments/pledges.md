# A dry account pledges its void ticket for an advance

Replaced in part by [arrears](arrears.md): the advance with no pledge is gone.

**The problem.** [The fund](fund.md) lent a dry account the price of a late result. A tenant with its own workers could keep that loan: it ran dry while their links were down, took back the escrow of their void tickets, handed the results in, and never funded the account again.
A test showed a gain of exactly 20,000 for each account.

**The cause.** The account had one price twice. A void slice is worth its size, since the prize goes back if that slice is drawn. The fund then paid the price again.

**The design.** A gateway already buys a *cover* for a result that may yet come, before it voids the ticket. The order now names that ticket as a *pledge*. If the account is dry, the fund advances what it lacks, and that much of the ticket is noted on its book.
At the draw, the fund buys each pledge that is void: it cancels the advance, and keeps the prize if that slice wins. A cover that is renewed pledges the old cover. Every prize is still in escrow before its tickets exist.

| Considered | Why not |
|---|---|
| Lend only to trusted accounts | An honest worker's late result on a dry account goes unpaid. The ledger cannot tell the two apart |
| Let the first ticket stand if the account cannot cover it | Dead workers and withholders are paid |
| Let the first ticket's payout wait for the result | After the draw, a worker need hand in only the winners |
| Hold back the last 20,000 of each deposit | The fund would bear no luck at all, but a small account could not spend its money |
| Sell the slice when the cover is bought | A result that comes between the sale and the void keeps its ticket, and the account has the price too |
| A hidden mark on the book, as for charges | The first plan. It is not needed: a list of slices tells no more of the draw than the voids do |

## The gain is zero on average, like every price here

`TestATenantGainsNothingFromTheFundHoweverOftenItRunsDry` plays six schemes until each point of a book has been drawn. The gains at all points add up to exactly 0.
One draw can favour either side. The tenant stakes its own prize at fair odds, as it does on any short broadcast. No limit bounds that luck, since one would in time refuse an honest worker's result.

Each rule below takes away a choice that a tenant could make once it knows the seed. A slow sender can keep a book waiting past its draw, so that is not far-fetched.

- No slice is pledged after its draw.
- The fund buys a pledge even if the advance has been repaid.
- A book with pledges waits for its draw even if all of it is void. Otherwise a book that the reserve bought would also go back past the advance.

## What it costs

- **The fund advances sooner**: when the link ends, not when the result comes. If none comes, the account keeps the price and the fund had the slice. A fund that is empty until the draw cannot help later.
- **A result that could be a copy** waits up to an hour for 20 in time, and used to be covered only then. It is now covered just before its ticket's draw. So a copier can keep up to 256 prices in escrow at each gateway for an hour. It is paid none of them.
- **An advance with no pledge stays for one case.** If a gateway's purchase fails or takes over a second, its pledges may miss their draw. The worker must still be paid, so the old loan and its limit apply, and an account that is never funded again keeps it.
  That is the network's trouble, which the fund repays unasked anyway. A debt that was refused before the trouble does not qualify, so a tenant cannot store debts up for an outage.
- **A link that ends after its ticket's draw** has nothing to pledge, so on a dry account its result waits for a deposit. Books close 20 s before their draw, so this takes a task that is older than that, or short rules.

## Looked at again, and left

This is from the code and its tests, with no new run.

- **A tenant with its own workers can gain from the advance with no pledge:** at most `max_advance` for each account, and only after a purchase has failed or been slow. It shows as advanced on the statement, so nothing is misstated. Staff can set the limit to 0.
- **The two waits for a deposit can cost an honest worker that result's pay.** The debt is in its gateway's memory, for an hour. P8 names that shortfall.

Each is the other's price, since the ledger cannot tell a tenant's worker from an honest one.

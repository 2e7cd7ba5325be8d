# One cell's trouble made every round take 22 s

**Found by** an outside test of cells. A gateway had a standby book, and its cell's nodes then died, or stayed out of the money group's reach. From that book's draw on, a withdrawal in any cell took 11 hours.

**Cause.** One number in a gateway's report did two jobs. It held back payouts whose voids were on their way, and it put off a round until open tasks were answered. A void that waited in the cell kept it still, and the leader then put off every later round, each for 20 s.

**Fix.** A report names the two apart, and only open tasks put off a round. And the leader puts off only the very round that is named, so no gateway, of whichever release, can slow the network by standing still.

**Cost.** If a task outlasts the 20 s, its gateway's next draws are not put off for its other tasks. Their payouts still wait for the voids.

**Tests.** `TestADrawThatAGatewayNeverSettlesPutsOffNoLaterRound`, `TestACellThatCannotHandOverPutsOffNoRoundAndCostsTheFundNothing`.

# One standby book sent all of a gateway's tickets to its cell

**Found by** an outside test of cells, by reading, behind [the slow rounds](one-cells-trouble-slowed-every-round.md). The design's own entry had the other half as left open.

**How it showed.** While a cell could not hand one standby book over, the fund paid for all of its gateways' video. If the cell's group failed in that time, those gateways listed nothing.

**Cause.** Until the money group had every book, all tickets, charges and voids went to the cell, also those of books that the money group had sold. It paid those out without them.

**Fix.** Each goes to whoever has its book. And 5 s after an outage, a gateway replaces the standby books that are not handed over, so that no new listing depends on the cell.
It then also tells the money group itself what the cell still holds of ordinary books. Routing by book alone left those of the outage itself with the fund, as the third test showed.

**Cost.** The unused part of a replaced book stays in escrow until its draw. It is at most a sixteenth of the allowance, and a poor account keeps using its books. A handover that takes under 5 s replaces none.
Replacing them at once would also cover a cell that fails in those 5 s, but every hiccup would then buy its books twice, just as the ledger recovers.

**Tests.** `TestACellThatCannotHandOverPutsOffNoRoundAndCostsTheFundNothing`, `TestListingsGoOnIfTheCellFailsBeforeItHasHandedOver`, `TestTheFundBearsNoTicketOfAnOrdinaryBookThatACellNeverHandsOver`.

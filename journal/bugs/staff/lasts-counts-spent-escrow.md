# "Lasts" counted money that was spent

**Found by** a model-run test of [the fix that counted the escrow](console-false-sentences.md).

**How it showed.** It stood at 96 s while the true time fell from 89 to 62 s, and said 32 s a second before the first refusal.

**Cause.** A book's whole prize stays in escrow until its draw, however many of its tickets are issued.

**Fix.** Gateways report what is unspent in their books, and only that counts. A dead gateway's counts as nothing. In the same run it then said 88 s for 88, 51 for 56, and 3 for 1.

**Tests.** `TestWhatIsUnspentFallsByEachTicketThatStands` and `TestOnlyTheUnspentPartOfTheEscrowLasts`.

**Cost.** Each report of a gateway reads its books once, under the payer's lock.

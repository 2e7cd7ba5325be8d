# The search for an order tries draws too soon

**How it shows.** `TestMoneyUnderFaults` gave up on one history after two minutes, with no verdict.

**Cause.** After an outage, four draws were known only to within 3.7 s. The search put all four first, and the win that showed this to be wrong came at the end of that time. It could not back out.

**Fix.** A draw now starts no sooner than the first claim of any win that was paid in an earlier round. That only rules orders out, so the test is as strict. The saved history is then found valid in 26 ms.

**Its kin.** That was the second such history, and each was mended by itself. The model has four answers that show a draw to be still to come: "early", a receipt's round, a sale, and a void that was taken. The last two now narrow the draws too, so no call's answer is left that can refute a draw's place long after it.

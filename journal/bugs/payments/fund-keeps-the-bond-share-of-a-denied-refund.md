# The fund kept a cheat's bond for prizes that it never repaid

**Found by** a tester. Staff denied a refund, so the account bore the prize. The winner was convicted later, and that prize's share of its bond went to the fund. The account was 498 short, and the fund 498 up.

**Cause.** The fund became a prize's payer as soon as the refund was owed. Its shares did not say whose prizes they were for, so a denial could not undo that. A refund that still waited for approval had the same fault, if it was denied after the forfeit.

**Fix.** From version 7 each of the fund's shares names the account. At the forfeit the fund passes it on, as far as that account has refunds that are denied or not approved. They then count as repaid, so all totals add up as before.

Staff deny an amount, and not a prize, so the ledger cannot know whether this very prize was denied. An account therefore gets the share against any of its denied refunds. It never gets more than it paid that cheat, and a tenant that is its own cheat still loses at least twice what it gets.
Moving the share only once the fund has repaid was the other way. It needs a record of each owed prize for a week, and the ledger forgets a book after an hour.

**Test.** `TestAnAccountGetsTheShareOfABondForAPrizeWhoseRefundIsNotApproved`.

**Cost.** One field on a convict's record. A conviction from before the upgrade names no account, and keeps the old rule.

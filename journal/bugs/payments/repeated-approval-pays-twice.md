# An approval that another admin repeated paid twice

**Found by** a tester, with no fault. `fund approve --id case-7` paid again when a second admin key sent the same command. So would the same person after replacing a key. A denial denied again.

**Cause.** A review kept its id as a setting does, among its caller's last 1,024. It moves money, and the ids of fundings and withdrawals are the account's, for ever.

**Fix.** From version 7 a review's id is kept like those. No other call that moves an amount has a caller's id.

**Test.** `TestAReviewThatAnotherAdminRepeatsMovesNothing`.

**Cost.** 32 bytes for each review. One from before the upgrade [is known too](../ledger/review-repeated-across-finalize.md).

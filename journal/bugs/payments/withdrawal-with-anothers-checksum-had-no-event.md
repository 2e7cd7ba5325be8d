# A withdrawal got no event if its id had another's checksum

**Found by** an outside test of a platform's backend, which searched for two ids with one CRC-32.

**Cause.** Every gateway reported every payout, and a playlist group told repeats by the CRC-32 of the id.

**Fix.** From version 9 nobody reports payouts, so there are no repeats to tell: [the money group keeps each once](../../decisions/payments/events-of-payouts.md). It costs nothing more.

**Test.** `TestARefusedWithdrawalHoldsUpNoOtherAndIsNeverGivenUp` has such a pair.

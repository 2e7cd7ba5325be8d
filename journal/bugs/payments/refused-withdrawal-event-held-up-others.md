# A refused withdrawal's event held up its holder's others

**Found by** an outside test of a platform's backend. While the webhook refused one `withdrawal.unlocked`, no later withdrawal of that name was announced.

**Cause.** A playlist group's outbox keeps each subject's notices in order, and never gives a withdrawal up. The manual promises no order among withdrawals.

**Fix.** From version 9 [each payout is tried by itself](../../decisions/payments/events-of-payouts.md). It costs nothing more.

**Tests.** `TestARefusedWithdrawalHoldsUpNoOtherAndIsNeverGivenUp`, `TestAPayoutThatTheWebhookRefusesIsKeptForAsLongAsItIsTried`.

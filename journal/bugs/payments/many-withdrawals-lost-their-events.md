# Many withdrawals at once lost their events

**Found by** an outside test of sizes. Of 64,000 withdrawals that unlocked in 28 s, over 11,000 never got `withdrawal.unlocked`, and no metric said so.

**Cause.** The money group dropped its oldest payout past 50,000, announced or not, and gateways reported 1,000 every 5 s. Behind that, a playlist group dropped its oldest notice past 16,384.

**Fix.** The money group keeps each payout [until the webhook has taken it](../../decisions/payments/events-of-payouts.md). That entry has the cost.

**Tests.** `TestEachOfMoreWithdrawalsThanStatementsKeepGetsOneEvent`, `TestAWithdrawalsEventOutlastsAGatewayThatDiesOrCannotReachTheWebhook`.

# The fund paid out more than an account's deposit and reserve

**Found by** a reading of the code. A test had asserted it as a bound: a tenant with its own workers gained 20,000 for each account.

**Cause.** If a gateway's purchase failed or took over a second, a late result's pledge could miss its draw. The fund then lent the price with nothing in return, and an account that was never funded again kept it.
Without such trouble, or with an empty fund, the honest worker's pay waited in the gateway's memory for an hour, and was then lost.

**Fix.** Both cases become [arrears](../../decisions/payments/arrears.md) on the ledger. `max_advance` is gone.

**Tests.** `TestATenantGainsNothingFromResultsWhosePledgesMissTheirDraws`, `TestArrearsArePaidOnceFromTheNextMoneyWithNoGateway`, `TestStaffCanApproveAnAdvanceForArrears`, `TestOnlyAnEarnedDebtIsPutInArrearsAndItThenGetsNoTicket` and `TestAnEarnedResultOfADryAccountIsLeftWithTheLedger`.

**Cost.** That worker waits for the account's next money, or for staff.

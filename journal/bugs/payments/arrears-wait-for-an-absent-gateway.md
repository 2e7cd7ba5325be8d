# Arrears waited for a gateway that was away

**Found by** a new seeded test of the real payer on the real money machine, in which a tenant withdraws all that comes back, and purchases fail, lose their answers or take many rounds. In seed 3, arrears were not paid in the round after the funding.

**Cause.** Their book has its order's run, so it waited up to ten minutes for that run's voids, though no gateway has it.

**Fix.** Such a book waits for none.

**Test.** `TestATenantGainsNothingAndItsWorkerIsPaidOnceThoughPurchasesAreSlowOrFail`. A ledger that lends with no pledge fails it too, in seed 28.

**Cost.** None.

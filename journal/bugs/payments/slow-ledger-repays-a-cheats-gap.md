# A slow ledger has the fund repay a cheat's gap

**How it shows.** `fund-drain` ran on a machine with six times more work than cores. Listing took 4.2 s at p99, and the cheat's account got 1,860 from the fund without approval. It should get nothing.

**Cause.** A gap was the network's if its listing took over 1 s, however late its workers had been. So a cheat that hands in results just too late was repaid whenever the ledger was slow as well.
The run's record was not kept, so this is the likely path and not a shown one. A pause of the gateway also gives a refund.

**Fix.** The listing must also have taken longer than the workers did. Other such gaps wait for staff's approval. A cheat's gap that falls in a real outage, or in a pause of its gateway, is still repaid like anybody's.

**Test.** A case of `TestAGapIsRepaidUnaskedOnlyIfNoTenantCanHaveMadeIt`.

# The audit did not know arrears

**Found by** a reading, and then shown by a new scenario, `arrears`. In one run the ledger paid ten late results as arrears, and the audit had 13 false findings of P10.

**Cause.** It took every prize to be for a ticket that a worker had read. A result that was still owed would have been an earned ticket that is void. It checked nothing of the arrears themselves.

**Fix.** Neither arrears nor a whole book's payment names a job. So the audit matches each with a result that may have been late, of the same account, gateway run, worker and price, for which no new ticket came. That result's own tickets must then be void, and the payment has its job's charge.
There are two new rules: arrears are for such results, each once; and an account that has the money has no arrears. There is no new allowance. The same record is now clean, with ten cases checked.

**Test.** `TestArrears` has seven broken records, each with its mending.

**Cost.** The books that may be involved stay in memory until the end. Arrears come only by chance in a run, so no test on real processes relies on them.

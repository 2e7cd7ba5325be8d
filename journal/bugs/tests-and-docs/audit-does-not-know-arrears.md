# The audit did not know arrears

**Found by** a reading, and then shown by a new scenario, `arrears`. In one run the ledger paid ten late results as arrears, and the audit had 13 false findings of P10.

**Cause.** It took every prize to be for a ticket that a worker had read. A result that was still owed would have been an earned ticket that is void. It checked nothing of the arrears themselves.

**Fix.** Neither arrears nor a whole book's payment names a job. So the audit matches each with a result that may have been late, of the same account, gateway run, worker and price, for which no new ticket came. That result's own tickets must then be void, and the payment has its job's charge.
There are two new rules: arrears are for such results, each once; and an account that has the money has no arrears. There is no new allowance. The same record is now clean, with ten cases checked.

**Two mistakes in that,** from a second reading and from a run. Unpaid arrears were matched only by their account's total, so those of the wrong worker passed. An inspection now lists each order, and each needs a result of its own.
And of two results with one worker and price, the audit took the one that had come in time, and so called a rightful refund wrong, in one run of three. Unless only one has a void ticket, it now takes the one that the charge fits.

**Tests.** `TestArrears` has nine broken records, each with its mending. `TestArrearsBreakNoPromise` runs the scenario.

**Cost.** The books that may be involved stay in memory until the end.

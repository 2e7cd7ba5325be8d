# An operator that lowered its rate had its own worker decline jobs

**Found by** a model-run test of bonds and rates.

**How it showed.** Two operators lowered their rates three times. Their workers declined 80 to 99 jobs as badly paid, and four channels had three or four gaps.

**Causes.** The gateway [priced jobs in hand at the new rate](rate-raised-in-mid-job.md). And it hears of a rate within 250 ms, where the worker hears at its next poll, up to a round later.
The gateway counted each refusal as the worker's failure, and never offered it that job again.

**Fix.** An assignment states its rate. A worker that is offered less than it knows of asks the ledger at once, and meanwhile declines as if it were full, which lets the gateway offer the job again. It does not wait for the answer, since that would hold up its link.

**Test.** `TestOfferAtALowerRateIsPutOffWithoutBlame`, in the worker.

**Cost.** Such a job starts a tick or two later. A worker polls at most ten times a second while it is offered too little.

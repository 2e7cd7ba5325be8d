# After a ledger outage, workers declined good tickets

**Found by** a model-run test of bonds and books.

**How it showed.** After 45 s without a ledger, workers declined up to 43 jobs as badly paid, and up to 11 more segments were lost.

**Cause.** A worker that hears nothing assumes that rounds go on, so that it takes no ticket that may have been drawn. But rounds stop in an outage. Gateways were back before the worker's next poll, and blamed it for each refusal.

**Fix.** A book that looks drawn only by that estimate is treated like [a rate that the worker has not heard of](lower-rate-declines-jobs.md): the worker asks the ledger at once, and declines as if it were full. It still takes no such ticket.

**Test.** `TestBookIsInDoubtOnlyIfUnheardRoundsWouldHaveDrawnIt`, in the worker.

**Cost.** A worker that stays cut off from the ledger is ejected more slowly.

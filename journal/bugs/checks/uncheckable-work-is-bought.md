# Work that nobody could check was bought, and became gaps

**Found by** a model-run test of the core.

**How it showed.** Three channels checked every job, and their one worker's checker was a referee. The referee was stopped. In the next 50 s all 75 segments were gaps, and each was paid for in full. Uploaders were told that no worker had made the rendition.

**Cause.** The scheduler bought a first task without asking whether its check could be made.

**Fix.** A worker is passed over for a first task that is sure to be checked, if its engine has no referee and no other operator's worker within the rate cap. That is so on a channel that checks all, for a resend, and for a worker on probation or under suspicion.
The segment waits for a checker, and its gap names the cause.

A job that only its coins would have checked is still bought, or a worker would learn from each job that it is unchecked. With no checker, about one rendition in twenty is then paid for and left out.
A checker that is linked but does nothing is left to [the breaker](../payments/paid-for-and-not-listed.md#a-trouble-that-lasts).

**Test.** `TestJobThatNobodyCouldCheckIsNotBought`, in the scheduler.

**Cost.** A segment that began with no checker starts when one comes, so it is listed later than if its first task had been running.

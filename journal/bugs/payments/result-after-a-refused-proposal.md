# A result that followed a refused proposal went unpaid

**Found by** a reading of the code. No run has shown it, but a test does.

**Cause.** A result that comes after a listing was proposed may be a copy, so it is paid only for 20 in time. If the ledger refused that proposal, as stale for instance, the result had in truth come before the listing. Only a gap had such results counted again.

**Fix.** So does each new proposal.

**Test.** `TestResultIsEarnedIfItFollowsOnlyAProposalThatWasRefused`.

**Cost.** A proposal is also made again when its answer is lost. If it had committed, a copy that came in between is now paid.

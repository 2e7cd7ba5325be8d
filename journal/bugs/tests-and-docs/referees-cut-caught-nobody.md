# A test of bans sometimes had nobody to ban

**Found by** a full run of the tests on a busy machine.

**How it showed.** `TestTheAuditPassesTheTrueBuild/referees-cut` failed because the audit had checked no ban.

**Cause.** Its two cheats turn after their probation, so only the sample can catch them, at 5.5% of their jobs. With an even share of the work they escape about once in 7,000 runs. But routing favours the workers that look fastest, and a busy machine can leave these two very few jobs. The failed run's record was not kept, so that part is inferred.

**Fix.** The scenario has two more turncoats, whose malformed output is disputed at their first job. The first two, the fault and the bounds are unchanged.

Every other test that needs a conviction was read for the same mistake. Each has a cheat that is on probation, is checked in full, or sends malformed output.
`TestTheSampleDoesNotLeak` measures the sample itself, at 99.9% confidence, and so cannot be free of luck.

**Cost.** Two more workers in that scenario.

# The audit took a quick ban for an interrupted check

**How it showed.** `TestTheAuditPassesTheTrueBuild/garbage` failed once in the full tests, with `check_interrupted` in 8 of 99 cases against a limit of 5%. That record was not kept.

**Cause.** The audit takes two attempts in a segment's first 100 ms for a run and its check. Of 16 new runs, 15 had no case, and one had 4 of 104. Those were the four renditions of one segment:

| The first worker gets it | It is caught, for an earlier segment | Its cancel | The second worker gets it |
|---|---|---|---|
| 2.178 s | 2.181 s | 2.184 s | 2.184 s |

No check had been drawn. The second worker replaced the first, and two such segments make 8. A tester saw the same in 1 of 18 runs.

**Fix.** The test was wrong. An attempt is no rival if its worker was caught before the maker began, and it lost the job at about that time. Such a case leaves the count of those checked too, so it cannot thin out the share of the others. No allowance was added, and no limit changed.

A caught worker whose job is cancelled only after the maker's result still breaks the rule. One that is caught after the maker began still counts against the 5%.

**Tests.** `TestAJobThatABanTakesAwayBeforeItsReplacementWasNoCheck`, and the two broken builds that waive a check, which the audit must still catch.

**Afterwards.** The scenario passed 30 times in a row on a busy machine. Two of those runs still had cases, 2 of 97 and 3 of 83, and their records were not kept.
One more such run, with two networks on three cores, was traced. A worker that was never caught lost its job after 45 ms, as one does that seems to have stalled. That is what the allowance is for. So a machine that stalls the lab's workers can still use up the 5%.

# A broken build passed the audit by chance

**How it showed.** `TestTheAuditCatchesBrokenBuilds/P3_a_part_is_shown_when_its_hold_ends` failed once: the build that shows parts
before their checks passed the audit. The failure did not say whether the audit had missed a case, or had had none.

**Cause.** Too few independent cases. A finding needs a checked job with exactly one slow copy, whose part a viewer fetched.
Ten runs of the broken build on each workload, in turn, gave these counts of findings:

| Workload | Findings in each run | Mean |
|---|---|---|
| 8 s, 24 viewers | 14, 46, 20, 21, 15, 9, 22, 27, 23, 12 | 21 |
| 16 s, 64 viewers | 77, 38, 89, 48, 55, 34, 61, 59, 47, 69 | 58 |

A mean of 21 looks safe, and at first I took it to refute the theory. But findings come in clumps: one slow worker holds about three
renditions for about three parts. So the first row has two or three independent cases, and by Poisson's law none in 5 to 13% of
runs. None of these twenty runs had zero, so that is an estimate, and the failing run was not kept.

More viewers gained less than planned: 1.4 times, against a hoped-for 2. The rest came from the longer run.

**Fix.** `parts-checked.yaml` runs for 24 s with 64 viewers. That is about ten independent cases, or none in one run of 20,000.
The true build must pass the same larger workload.

The planted fault now logs each time that it shows a part too early: 223, 255 and 274 times in three runs of 16 s. The test fails
with "the fault never acted" if there was no case, so any other failure is the audit's miss.

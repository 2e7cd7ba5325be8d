# Chance that was built into tests of workers and money

**The problem.** A test that fails once in 300 runs is seldom seen by running it again, but a suite of 700 such jobs seldom passes. So the tests of workers, checks and pay were read for what they leave to chance, and then run on builds that make the rare case common.

| Build | Tests | Found |
|---|---|---|
| 50% of jobs are checked and 45% spot-checked, in place of 5% and 0.5% | 154 | The fund's two tests, below |
| 40% of jobs are checked | 123 | Nothing more. Two tests failed once on overloaded cores, and passed all 15 repeats at the true rates |
| A worker that runs inside the test reaches the first gateway 300 ms late | 45 | Nothing |

Two tests failed only because they count on the true rates, with a chance under one in 100,000 at those: `TestResentSegmentIsCheckedInFull` and `TestAShownPartThatItsReplayRefutesIsWithdrawnAndConvicts`.
Three heavy ones lost segments on cores that were overloaded, and so showed nothing: the tests of a lost cell, of any gateway serving any cell, and of gateways that restart in turn.

## The cures

No assertion changed.

| Tests | Cause | Now |
|---|---|---|
| `TestARefundBeyondTheLimitsWaitsForStaff`, `TestAGapInAnOutageIsOwedByAnEmptyFundAndRepaidOnceItIsFilled` | Their books are so small that one pays for a single check. If two jobs were drawn, the second check could wait for a book from the ledger, which the test had just paused. The gap then looked like the workers' fault, and its refund waited for staff | They have a referee, which takes a check that cannot be paid for |
| All that start a network in which every worker serves every gateway | A worker is ready once one gateway has admitted it. In 1 start of 30, on busy cores, some link was still missing when the test began, for up to 150 ms | `startNetwork` waits until every gateway has every worker and referee |

On the builds with more checks, the fund's tests failed 2 runs of 7 before, and none of 12 after. At the true rates the chance was under 1% for each, by calculation.
No failure was traced to a missing link. That cure removes a cause that any test which counts on a certain gateway could meet.

**What failed.** Starting the referee before the workers, so that none is refused for its engine and has to dial again. A link was still missing in 1 start of 30.

# A test's verdict was against the referee

**How it showed.** `TestAGatewayRefusesAnOutputThatOnlyItsWitnessKnowsIsWrong` waited 90 s for its first output to go, in 7 of 120 runs.

**Cause.** The test signs a verdict against whoever made a listed output, and needs a conviction to follow. A job that is checked on a referee is listed with the referee's receipt, and the ledger rightly refused to convict that.
With one worker, no other operator can check, so that is 5.5% of jobs. All seven logs have the refusal.

**Fix.** The test pushes segments until it has three outputs of the worker. So does `TestAllThatWasFoundWrongIsWithdrawnThoughItsGatewayIsDead`, which has two workers and had the same fault more rarely. No assertion changed.
With the share of spot checks raised from 0.5% to 25%, 18 tests of verdicts and withdrawals then passed four times each.

**Wrong guesses.** That the referee was stopped before it had approved the first engine, and that the ledger was killed before the gateways had the list of witnesses. The failing line came before the kill.

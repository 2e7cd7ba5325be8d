# An accused cheat could take its bond back while no referee ran

**Found by** a model's reading of [the docket](evidence-lost.md), and then shown on running programs.

**How it showed.** A cheat's check differed while the referee was down. Its operator retired it, and the bond came back after the unlock period. The referee returned and convicted it, with nothing left to hold.

**Cause.** A dispute can wait a day, and a bond unlocks in an hour. The money group knew nothing of disputes.

**Fix.** With each round, the leader names the retired workers against whom its node has an open dispute. A bond of theirs that is due starts its period again.

**Tests.** `TestAnAccusedWorkerThatRetiresLeavesItsBondUntilTheRuling` in `e2e`, and `TestABondIsUnlockedOnlyOnceItsWorkerIsNoLongerAccused` in `internal/ledger/money`.

**Cost.** The honest party's bond waits too, for up to an hour after the ruling. A leader that missed the dispute does not hold the bond.

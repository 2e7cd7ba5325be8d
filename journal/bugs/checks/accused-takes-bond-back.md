# An accused cheat could take its bond back while no referee ran

**Found by** a model's reading of [the docket](evidence-lost.md), and then shown on running programs.

**How it showed.** A cheat's check differed while the referee was down. Its operator retired it, and the bond came back after the unlock period. The referee returned and convicted it, with nothing left to hold.

**Cause.** A dispute can wait a day, and a bond unlocks in an hour. The money group knew nothing of disputes.

**Fix.** With each round, the leader names the retired workers against whom its node has an open dispute. A bond of theirs that is due starts its period again.

A model-run test of the core then showed that one node's docket was not enough. A leader with a new disk let a cheat's bond go, and one that had missed a ruling held an honest worker's for a day.
Nodes now [copy disputes and rulings from each other](dispute-lost-with-every-node.md). A node that leads before it has copied takes everybody for accused, so a bond that is due in just that moment waits one more period.

**Tests.** `TestAnAccusedWorkerThatRetiresLeavesItsBondUntilTheRuling` in `e2e`, and `TestABondIsUnlockedOnlyOnceItsWorkerIsNoLongerAccused` in `internal/ledger/money`.

**Cost.** The honest party's bond waits too, for up to an hour after the ruling.

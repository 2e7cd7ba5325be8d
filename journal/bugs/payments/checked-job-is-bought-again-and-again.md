# A checked job was bought again and again at its account's cost

**Found by** [a check from outside](cheats-raise-a-bill.md), on starved workers.

**Cause.** A result that crosses its cancel is paid, but two such cannot confirm each other, since colluders choose their moment. So a job that needs a check goes on being bought, and all of it was charged. In the simulation, one second of such workers cost an account 10 copies of one job.

**A cure that changed nothing.** The plan was to give the check to a referee after one crossed result. The scheduler already does so, as soon as a cancel is unanswered. The chain needs every referee to be full or away.

**Fix.** Then the choice is to buy again or to make a gap, so it still buys. The account bears two late results of a job, as it would a hedge of the run and one of its check. Further ones are flagged: they are owed to the account, and staff approve them, since the workers could be its own.

The audit's rule that the fund bears no prize for a listed job now leaves out a late result that two others of its job may have preceded. A second reader found the first version looser: it left out all three, and counted referees'. The audit does not check that such a result is flagged.

**Tests.** `TestAnAccountBearsOnlyTwoOfAJobsResultsThatCrossTheirCancels`, and a case of `TestWhoBearsAPrize`.

**Cost.** The fund, or the account if staff deny it, still pays for them.

# A verdict stays at a gateway that is cut off from the ledger

**Found by** a model-run check of the promises. A cheat got work 24.7 s after the referee's finding.

**Cause.** A verdict went from the referee to gateways, and from either to the ledger. Nothing carried it from one gateway to another. So if the referee reached only a gateway that had lost the ledger, the others never heard.
The lab's audit excused that, since it too knew only paths through one gateway.

**Cure.** A gateway that has not heard the money group for a second already asks four others how they are, four times a second. It now gives its unfiled verdicts to each that answers.
That one treats them as a referee's: it bans at once, files in its turn, and passes them on if it has no ledger either. Each pass has one verdict against each of at most four cheats, so an outage adds a bounded number of calls, and none to the ledger.

In `verdict-passed-on`, two of four cheats were still free 16 s after their findings before, and got 16 jobs too late. With the cure, three runs of three were clean, with no allowance of P7 used.

**What stays.** In the run that found this, the gateway was cut from the other gateways too. Only workers linked the two sides, and that case still waits for the cut to heal.
`TestABanHoldsThoughOnlyWorkersLinkItsRefereeToTheLedger` is marked with it. Its first scenario had six cheats, and in one run of three no hearing crossed the cut. It now has 15, which begin in turn.

| Option | Why not |
|---|---|
| Workers carry verdicts | Workers may do anything, so no promise can rest on them. A verdict would also need a signature of its own, since a referee's public receipt for a spot check looks the same |
| Gateways stop giving work while they hear no referee | An absence of referees would stop every channel |
| A referee hears a dispute only once the ledger has it, and gateways give its parties no work while that referee is silent | It would keep the promise, so a cure exists. But a cheat whose dispute never reaches the ledger is then free for as long as now, and an honest rival loses work whenever a referee dies. Not built |

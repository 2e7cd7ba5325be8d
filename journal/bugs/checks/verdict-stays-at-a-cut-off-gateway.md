# A verdict stays at a gateway that is cut off from the ledger

**Found by** a model-run check of the promises. A cheat got work 24.7 s after the referee's finding.

**Cause.** A verdict went from the referee to gateways, and from either to the ledger. Nothing carried it from one gateway to another. So if the referee reached only a gateway that had lost the ledger, the others never heard.
The lab's audit excused that, since it too knew only paths through one gateway.

**Cure.** A gateway that has not heard the money group for a second already asks four others how they are, four times a second. It now gives its unfiled verdicts to each that answers.
That one treats them as a referee's: it bans at once, files in its turn, and passes them on if it has no ledger either. Each pass has one verdict against each of at most four cheats, so an outage adds a bounded number of calls, and none to the ledger.

In `verdict-passed-on`, two of four cheats were still free 16 s after their findings before, and got 16 jobs too late. With the cure, three runs of three were clean, with no allowance of P7 used.

**Through workers.** In the run that found this, the gateway was cut from the other gateways too. Only workers linked the two sides.
So after each second in which it has not read the ledger, a gateway also signs its unfiled verdicts, and gives these *notices* to all of its workers. Each passes them to its other gateways, which treat them as a referee's.

We had rejected this, since no promise can rest on a worker. But one honest worker among all that link the two sides is enough, and the sample already needs more honest workers than that.

| A worker could | What stops it |
|---|---|
| Make a verdict from a referee's public receipt, on a source where honest runs differ | The notice needs a gateway's signature, and a revoked gateway's is ignored. A referee's signature would do too, but referees of the last release make none |
| Send forgeries to use up the gateway's CPU | The first ends its link. An honest worker verifies before it passes one on, so a stolen gateway key cannot end its links |
| Repeat a true notice | One that is held, or whose cheat is banned, costs a look-up and no verification. The link's limit on messages applies |
| Keep a notice until the conviction is overturned | A gateway remembers each verdict that the ledger refused. So it can bench the pardoned worker once for each notice and run of a gateway, for at most 2 s |
| Bring back the storm of convictions | Notices are filed in the same turns as any verdict. Workers keep none and repeat none, and a gateway sends each worker at most 32 a second |

In `verdict-stranded`, 15 cheats begin in turn, so that some hearing crosses the cut. Before, a cheat was free until the cut healed. Now three runs of three use no allowance of P7.

**After the lease.** Gateways later began to refuse every key that they cannot check against the revocations, which they cannot 5 s after a cut. A hearing that ended later was stranded again.
`verdict-stranded` showed that once in four runs, when the lab began to record every finding. With the referee's round trip at 1.5 s, one run of one stranded two of four findings.
Now such a gateway lets the referee link for 5 s at a time, gives it nothing, and only passes its verdicts on as notices. Gateways that know of the referee's revocation ignore them. One that is itself cut off does not know.
Two more runs at 1.5 s had no stranded finding, but no late one is known to have been among them. `TestAGatewayThatCannotJudgeARefereesKeyPassesItsVerdictOn` forces one.

**What stays.** If nothing honest links the referee's side to the rest, no message can carry the finding, and the cheat gets work until the cut heals. If its dispute reached the ledger, all of that work is checked.
Workers of the last release carry no notices.

| Option for that case | Why not |
|---|---|
| Gateways stop giving work while they hear no referee | An absence of referees would stop every channel |
| A referee hears a dispute only once the ledger has noted the hearing, and gateways give its parties no work while that referee is silent | It keeps the promise's words by making fewer findings: a cheat whose dispute cannot reach the ledger is as free as now. It would also undo the bans that now pass through gateways and workers, put a commit before each hearing, and bench honest rivals whenever a referee dies. Not built |

# An output was listed first, and checked afterwards

**Found by** a tester, on a channel without low latency and with no fault. A worker ended a wrong output with the stamp that says that the source was damaged.
The gateway listed it, and the referee convicted the worker of those bytes within a second. Gateways, the recording and a new clip went on serving them, and `verify` passed. It showed in 4 of 4 runs.

**Cause.** Some checks are called for only once an output is in. They were all doubts, and a doubt waited for the listing, so that it delayed nothing.

| What calls for the check | Found by |
|---|---|
| The stamp for a damaged source | The tester |
| The coin of a late result, which may have the same bytes as the one that is listed | A reading of the code |
| The second coin of an output with a late part, and a check that began after parts were public | A reading of the code |
| A look back at a segment that is done, but was taken back before its listing | The simulation, in 3 of 100 seeds, once the others were fixed |

**Fix.** Each of them now gives the job an ordinary check, which its listing waits for (`scheduler/unproven.go`). A doubt is left only for an output that the gateway will not list, and for the look back at one that it has.
A referee makes the check if it has room to spare, and otherwise another operator does.

| Option | Why not |
|---|---|
| Keep the doubt, and have the listing wait for it | A doubt is two runs, one of the whole ladder, and waits for spare room. A busy or absent referee would cost the rendition |
| Always a spot check | Senders choose how many sources are damaged, and workers how many results are late. Either could take the room that other channels' checks need |
| Only withdraw afterwards | Viewers would have had the bytes. |

A late result that comes once its listing is proposed, and has the listed bytes, no longer gets a coin. Those bytes had their own, and a referee or a second operator confirmed them when the link was lost.

**Tests.** `TestAStampedOutputIsCheckedBeforeItIsListed`, `TestACheckThatALateResultDrawsEndsBeforeTheListing` and [the simulation](../../decisions/checks/simulated-cheats.md) fail without the fix.
`TestDamagedSourcesTakeOnlyARefereesSpareRoom` guards against the second option.
Two older tests were meant to cover the stamp, and never did: their pretend worker sent its 32 bytes without the packet around them, which the gateway rightly ignores.

**Cost.** Such a listing waits for one more run of one job, from its start. That hits the first damaged segment of a channel, 5% of late results, and 5.5% of outputs with a late part.
If no time is left for the run, the rendition is left out. With no referee connected, one job of every damaged segment runs twice, and is lost if the runs differ. A check by another operator is paid for by the account.

**A further cost,** which a tester saw once. With no referee free, a stamped output is checked by another operator. Two colluders passed that, as they can any check, and no referee judged it afterwards. The old rule would have listed it too, but then convicted them.

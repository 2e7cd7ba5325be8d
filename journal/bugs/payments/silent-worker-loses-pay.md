# An honest worker that was silent for over 8 s lost the pay for results that it had made

**Found by** the lab's audit, which forgave it, and then shown by a model-run check of clients' histories.

**How it showed.** A proxy held a worker's bytes for 9 s, just as it delivered four results. Nothing was paid for them, where a silence of 5 s cost nothing. Workers that were starved of CPU delivered 9,504 and were paid 9,056.

**Cause.** A gateway ends a link whose cancel goes unanswered for 8 s, or whose bytes go unacknowledged for 3 s, and voids its tickets. A task belonged to its link on both sides, so the result could never be handed in.

**Fix.** A worker keeps each result until the gateway says that it has read it. That word rides on the gateway's next write. A new link begins with a recall of each task that the last one left unanswered.
The worker sends the result again with all of its bytes, and it is checked and compared like any late result. One that comes after the listing could be a copy, so it needs the same allowance of one in 20. If it is earned, it gets a new ticket.

That was not enough for starved workers. In two runs they were still 480 and 16 short. They had few results in time to their credit, and a result beyond the allowance was void for good.
Such a result is now a debt, which is paid as soon as its worker has given 20 more in time. A copier gains no more than before, since the share is the same.
In a run that ended 10 s after the starvation, 32 of 11,152 were still unpaid. `TestHonestResultAfterItsListingIsPaidThoughItsWorkerGivesNoMore` is marked as failing for that.

| Considered | Why not |
|---|---|
| Let the first ticket stand until its draw, in case the worker returns | This was the first plan. Most such workers are dead, and a gateway that then died would leave minutes of their tickets standing, which breaks P10. A busy account's draw is also only 30 s away |
| Void it, and take the void back | A book that is all void goes back at once, and a poor account's books hold one segment. It also ends at the draw |
| Wait longer before ending the link | A link that is really cut loses its bytes whatever the wait |

**What is left.** Checking a result takes its source, so a gateway remembers unanswered tasks for 2 minutes, [within its memory](../overload/recalls-outside-memory.md). A result is also lost if either process dies first. A debt lasts an hour, or until its gateway stops, and a worker has at most 256. Money is [set aside](handed-in-result-finds-account-dry.md) for a result that may be handed in, but not for one that waits for the allowance.
A worker that is late after the listing more than one time in 20 is not paid for the rest. [Nothing tells such a result from a copy](late-result-or-copy.md).

**Tests.** `TestResultIsHandedInOnALaterLink` and `TestResultAfterItsListingIsPaidOnceItsWorkerHasGivenTwentyInTime` in the scheduler, and `TestResultIsKeptForTheNextLinkUntilItIsRead` in the worker.

**Cost.** Three more kinds of frame in `tombola-work/3`, one of which follows most results. A worker holds each output up to half a second longer.

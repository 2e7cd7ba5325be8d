# An honest worker that was silent for over 8 s lost the pay for results that it had made

**Found by** the lab's audit, which forgave it, and then shown by a model-run check of clients' histories.

**How it showed.** A proxy held a worker's bytes for 9 s, just as it delivered four results. Nothing was paid for them, where a silence of 5 s cost nothing. Workers that were starved of CPU delivered 9,504 and were paid 9,056.

**Cause.** A gateway ends a link whose cancel goes unanswered for 8 s, or whose bytes go unacknowledged for 3 s, and voids its tickets. A task belonged to its link on both sides, so the result could never be handed in.

**Fix.** A worker keeps each result until the gateway says that it has read it. That word rides on the gateway's next write. A new link begins with a recall of each task that the last one left unanswered.
The worker sends the result again with all of its bytes, and it is checked and compared like any late result. One that comes after the listing could be a copy, so it needs the same allowance of one in 20. If it is earned, it gets a new ticket.

| Considered | Why not |
|---|---|
| Let the first ticket stand until its draw, in case the worker returns | This was the first plan. Most such workers are dead, and a gateway that then died would leave minutes of their tickets standing, which breaks P10. A busy account's draw is also only 30 s away |
| Void it, and take the void back | A book that is all void goes back at once, and a poor account's books hold one segment. It also ends at the draw |
| Wait longer before ending the link | A link that is really cut loses its bytes whatever the wait |

**What is left.** Checking a result takes its source, so a gateway remembers unanswered tasks for 2 minutes and 128 MiB. A result is also lost if either process dies, or if its account can buy no book for 2 minutes.
A result after the listing and beyond the allowance is unpaid. Nothing in its bytes tells it from a copy of what viewers could fetch.

**Tests.** `TestResultIsHandedInOnALaterLink` in the scheduler, and `TestResultIsKeptForTheNextLinkUntilItIsRead` in the worker.

**Cost.** Three more kinds of frame in `tombola-work/3`, one of which follows most results. A worker holds each output up to half a second longer. A gateway may hold those 128 MiB, and their outputs, outside its budget.

# The audit excuses no new second purchase

Replaced in part by [measured stalls](../lab/measured-stalls.md).

**The problem.** A gateway that hears no worker [hands its segments back](../../bugs/ingest/gaps-at-a-gateway-without-workers.md). It cancels a silent worker's tasks after about 200 ms, but a worker that had the trailer by then makes its result, and the next gateway buys that again.
The audit's rule "a rendition is bought once" failed, and was given an allowance, `bought_unheard`, of 5% in the story `one-way`. Another, `bought_in_silence`, was for [a gateway that its host had frozen](../../bugs/payments/bought-again-on-a-busy-host.md). Both made the audit weaker, to pass a change.

| Option | Outcome |
|---|---|
| Keep the allowances, or count the cases under `bought_elsewhere` | The audit passes records that it used to fail |
| Keep every segment whose trailer has left | About a tenth of that gateway's channels get a gap, if no referee is heard. From reasoning |
| Have the second gateway use only a referee | A tenant that resends would be transcoded for nothing. From reasoning |
| Wait for a referee, and hand the segment back if none has begun it at 3 s | Built. `arrears` failed the rule in one run of four. I had thought that a job with no worker goes to a referee by itself, but that takes a second worker to be tried first |
| **Give such a segment to a referee of the first gateway** | `one-way` and `arrears` pass with no allowance, in five runs each |

Both allowances are deleted, and the rule and the story are again those of f416694f. The tests are in the scheduler's `withdraw_test.go`.

**The cost.** If a referee is heard but has no room, such a segment can lose renditions or become a gap, as all did in f416694f. `one-way` had 5 to 9 incomplete segments of 224, against 6 in one run before, and no gap.

**What no design avoids.** With no referee, a gateway that hears nothing cannot know whether its trailer arrived. And nothing tells a frozen gateway from a dead one. Either the segment is bought again, or it becomes a gap.
Tombola buys it again and the fund bears the first purchase, so P10 holds. The audit fails such a run all the same, and its page says that this rule asks more than the promise.

## Three findings in overload, traced from their records

| The run | The finding | What its record shows |
|---|---|---|
| A starved ledger, with a patch that was not kept | 32 second purchases | In both segments that it printed, the first gateway had all results, could not lodge their tickets, and let go at 3.5 and 3.8 s, as designed. The squeeze came from outside the lab, so the audit knew of no fault. No account was charged twice |
| The same again | A task read 6.9 s after ingest | Its cancel was read 2 ms later, so the two had probably waited together. It made no result |
| A starved host | A segment's first task read at 7.6 s | The lab, which holds the workers, ran 7.6 s late at p99, and two workers read their tasks within 22 ms. The record has no time of sending, so a wait in their sockets is an inference. The link's writer drops a task that is past its time, or whose lease is unsure after a pause |

## A gateway that is frozen for 300 ms, unknown to the lab

A script stopped one gateway after another until the ledger called it silent. "Bought once" failed in three runs of four: 4 segments in 32 freezes, of 13,496.
All four have one shape. In ms from the segment's last byte:

| | |
|---|---|
| 28 to 38 | The workers send their results. The gateway has just frozen, or does before it lists them |
| 302 to 356 | The sender gives up on it |
| 312 to 374 | The next gateway buys the segment |
| 794 to 953 | It has all its results, and lists them |

This is the case that no design avoids, and no rule of money broke: the account was charged once. The audit excuses the same freeze when the lab makes it.

| Option | Why not |
|---|---|
| The second gateway waits to see whether the first wakes | If that one is dead, every channel of it pays the wait. The wait is the number that matters |
| It asks the worker for the first result | The receipt and the ticket are the first gateway's, whose check of it is not known. A cheat that had been caught there would be listed |
| Excuse it in the audit | The rule is stricter than the promise on purpose, and has caught real waste |

Nothing was changed. The first gateway wakes with its results before the second has any, and may no longer list them. If it could, these segments would wait about 450 ms less.

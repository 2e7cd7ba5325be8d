# A draw that comes before its voids

## The problem

A ticket stands until it is made void, and no void is taken after its book's draw. A task can stay unanswered for 13.5 s, so a gateway stops
using a book 16 s before its draw. But it also uses a book for half of its life, so under rules with books of less than about 29 s, a cancelled task could be paid.

The audit excused that as `void_short_book`. Most test scenarios have books of 4 s, to see draws at all, so in those a ticket that was never
voided could pass without limit. With the allowance taken out, `slow` on such books broke the rule in 161 of 161 cases.

## Options

| Option | Why not |
|---|---|
| Refuse such rules | Rules never change, so a network that has them would keep the fault. The tests would need a way round the refusal, or 16 s more each, and would stay blind |
| Always draw 16 s after a book's last use | The same 16 s for every test, and `unlock_rounds` could then be shorter than a book |
| Void an unanswered ticket before its draw, and issue another if the result comes | A receipt names its ticket, so this needs a new message and has a race. A dry account could not issue the second |
| Take voids after the draw, for slices that were declared open | New state in the log, and a worker would know whether its ticket had won while it still had the task |
| **Put the round off** | Chosen |

Rounds already stop in an outage and never catch up, so nothing else had to change. Each report of a gateway names the first round that it may still have voids for,
and the leader does not draw that round. This is in the leader's memory only. A new leader knows nothing until the next reports, which is a fault of the ledger, as before.

The report names what is *not* settled from the gateway's own view of the round, and not only its unanswered tickets. So a gateway that is slow to report, or
behind in its view, holds the draw too. One that misses two reports and 4 s more is not waited for, and no round waits over 20 s.

Under the default rules a gateway's first unsettled round is eight ahead, and nothing waits.

## Result

`slow` passes with books of 4 s, and so do the other 13 scenarios of `e2e/promises`, with no such allowance.
An earlier excuse for a full link's back-off, whose cause was never shown, went with it.

# Telling a slow gateway from one that is gone

## The problem

P10 broke when a whole machine was short of CPU. The lab's `squeezed` gives every process 3 or 4 of 8 cores for 10 s, and broke it in 2 of 4 runs, with 43 and 8 cases. With 2 cores it broke in 1 of 3.
The audit now prints each finding's course, and those that we read had one: the publisher leaves a silent gateway, that gateway gets all four results, and 3 to 4.5 s after the last byte another buys them again, with a check of each.

Three mechanisms took a position from a gateway that was alive:

| Mechanism | Why it fired under load |
|---|---|
| 300 ms of silence on the playlist link, or 1.2 s for an opened position | The sign of life was the echo of a heartbeat. It waited to be read at the gateway, to be written, and to be read at the leader: three queues, each behind all other work |
| A term, which the holder renewed with a commit | It stopped renewing once a copy or a commit was slow, unless its own admission said that it was short. A starved peer or ledger does not show there |
| A new leader's empty table of leases | Found by reading. No run showed it |

Five earlier rules for terms and silences are in [takeovers.md](takeovers.md). Each moved the threshold, and none asked why a live process was silent.

## The design

**A sign of life that waits behind nothing.** Go puts the goroutine of a timer that fires ahead of those that are queued, and one that a socket wakes behind them. So a timer sends a pulse every 50 ms, and the leader counts
bytes that have reached its kernel, read or not. The gateway judges its own doubt the same way, so a lag in reading no longer costs a commit before each purchase.

**The gateway states its patience.** The kernel can still keep the whole process waiting. So each pulse asks for 300 ms, and four times whatever its worst recent delay was over 50 ms, up to 3 s. Starvation comes with delays, and gets a long term.
A freeze has none before it, and keeps the short one. The leader times silences only while its own loop runs on time. Publishers are told the same figure.

**No term.** The replicated state says who holds a position, so a new leader knows. A second gateway's command waits at the leader, which asks the holder every 200 ms. The holder lets go if it has no such segment,
if its sender has sent it nothing for a second since, or if it can name an outage. That removed renewals, the leader's table of held positions, the dating of requests, and the rule for a gateway that is stuck.

| Considered | Why not |
|---|---|
| The holder yields by a commit when it gives up | A yield that is lost in an outage would block the position until its gap. Asking needs no memory on either side |
| A taker that is short of CPU declines | It helps only where both share a machine |
| TCP keep-alive as the pulse | The kernel answers for a stopped process too |
| A connection of its own for the pulse | Not needed so far: any byte on the link counts |

The price: a gateway that is alive and too slow keeps its segment, and lists a gap where an idle one might have listed it. Its next segments can move.
A process that gets no CPU at all for 300 ms, with no delay before that, still cannot be told from a frozen one.

## A stale listing that passed

A test of the 300 ms for which a listing's review lasts failed once on a crowded machine. The leader bounded the gateway's clock from below by its upper bound less that echo's round trip.
An echo that is held up on its way back has a good upper bound and a long round trip, so a listing a second old looked fresh. The lower bound now has an echo of its own.

## A paid segment's last chunk

The input budget could refuse to grow a source whose jobs were bought. Reserving the largest source, 32 MiB, for each segment would take twenty times the usual memory.
Such a source may now share an overdraft of a quarter of the budget, by the same rule as all shared memory: it takes only as much as it leaves. Nothing new starts outside a reservation until that is repaid.

## Results

`squeezed`, on 8-core virtual machines, one row for each build. The machines differ between runs.

| Build | Cores left | Runs that broke P10 | Second purchases that the audit excused |
|---|---|---|---|
| Before | 3 or 4 | 2 of 4 | Not counted |
| Before | 2 | 1 of 3 | Not counted |
| The pulse, stated patience and no term | 2 | 1 of 3, for one segment | 12 in that run |
| And no rule for a stuck gateway, and the wait for a sender stretched by the same grace | 3 or 4 | 0 of 6 | None |
| The same with all later changes, and a new admission | 4 | 0 of 3 | Not counted |

The one segment was probably let go because its sender seemed gone, in a lab that ran 5 s late. The log did not yet say. It now names each position that is let go, and each gateway that falls silent: there were none in the six runs.

## What we got wrong

- **A gateway trusted the patience that it had asked for.** If it began to lag just after a cut, the leader never heard the request, and the gateway took its claims for sure while another had them. A unit test showed it once on a crowded machine. It now trusts half of what the leader last said that it had granted.
- **A narrow link holds pulses up too.** A run held a gateway to 3 to 9 Mbit/s, and a segment was bought twice. The leader now counts the round trips of echoes as delays. In a rerun with seven narrowings, one segment moved at the very onset, and one after 2.5 s with no copy. Neither can be told from a cut, and `docs/promises.md` says so.
- **A sender's 3 s were counted from its last chunk**, which may have left 250 ms before its stall. With one retransmission, a stall of 2.5 s was closed. They now count from when the next chunk was due, with 400 ms for transit.

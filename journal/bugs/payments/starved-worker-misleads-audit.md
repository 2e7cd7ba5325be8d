# A starved worker makes the audit blame its gateway

**Found by** tracing the findings of P8 and P10 in one full-size run of `many-gateways-squeezed`. The lab of release 0855db6f records the same times.

**Cause.** The record has only the worker's end of a link. A task has the time at which the worker read it, and a result the time at which the worker queued it. The audit allows 500 ms between those and the gateway.
Ten of the lab's workers share a process, and in the burst after a squeeze one link's goroutine can wait for a second while the others run. No fault is recorded, so nothing excuses it.

**Four findings of "a gateway starts no work that it cannot list".** Each task was read 6.9 to 7.2 s after ingest. The gateway's own send is not recorded, so this is inferred:

- Each gateway logged that it had the position after 5.5 to 5.7 s. It then bought only the lowest rendition, as it does when time is short.
- A link's writer drops a task that would leave after the deadline.
- In all four, the worker read the task and its cancel within 6 ms. A gateway cancels at 6 s.
- Tasks from two different gateways were read 16 ms apart, by two workers of one process. A third was read within 2 ms of a backlog on another worker's link, again in one process.

**Two findings of "an earned ticket is not void".** A worker queued four results within a millisecond. The first of a burst is written at once, and the rest by a goroutine. Only the first seems to have reached the gateway, which bought the other three again and ended the link.
The worker noticed that 1.1 s after its results, and handed them in after the listing. One got a new ticket, and two had none when the run ended, which fits a wait for 20 more in time.
So the worker was short, but by [the stated limit](late-result-or-copy.md), and the audit took its results to have come in time.

The other seven of that run's nine void tickets have the same shape. Their workers queued the results, read nothing for 0.8 and 0.95 s, and then read four cancels and the link's end within a millisecond.

**Not traced.** Three other runs kept no record. They had four void tickets, two third purchases by one gateway, and one segment that two gateways bought within 200 ms.
A result that leaves late would explain the first two kinds, and a task that is read late the last, but nothing shows that it did. All four of those tickets were on one link.

**Cures that were considered.**

| Cure | Why not |
|---|---|
| A longer allowance for transit | It would hide a gateway that really is late |
| Record the stalls of a worker's process as pauses | The process did not stall. It recorded other links' events all the while |
| The gateway's own times for its attempts | The audit would take the word of what it judges |
| The kernel's time of the last bytes on the socket | Any later message moves it, and these links had some |

**Cure.** Every 200 ms, each of the lab's links asks the kernel how many bytes have come, and notes whether its reader has dealt with them, and whether its writer is idle or waits only for the peer.
If either has not been seen to keep up for 450 ms, it records a `LinkStall`. A probe that gets no CPU itself counts too, since nothing then shows that the link kept up.
The audit takes an event within a stall to have crossed the wire at any time in that stall. It uses the old allowances, which scenarios bound, and nothing changes for other links or times.

**Tests.** `TestTaskIsRecordedAsOfItsArrivalThoughItsWorkerIsStarved`, `TestResultIsRecordedAsOfItsDepartureThoughItsWorkerIsStarved` and `TestALinkThatKeepsUpIsSeenTo` in the lab's fleet, and `TestAStalledLinkExplainsOnlyWhatItHeldUp` in its audit.

# What has gone stale does not leave a link

## The problem

Two runs on real machines each broke P10 for one segment: a worker read a task 6.4 and 7.2 s after the last byte, when the position had been decided.
The first followed a gateway's pause of 20 s, so I expected a wrong clock for the deadline, or a lease that outlived the decision. The record said otherwise.
The gateway had answered its publisher with the gap at 5.36 s, so its scheduler was done before the worker read the task. The cancel came 53 ms behind the task, which is the time of one source.
In the second, the cancel came 2.4 s behind. Both tasks had waited on a full link, behind other sources, in the connection's queue and in the kernel's.

## Options

| Option | Outcome |
|---|---|
| End the link when a task expires in it, as for a ban | It costs every other attempt on a link that is only slow |
| A deadline in the task, which the worker enforces | The only cure for a packet that is sent again late. It needs a shared clock or stamps both ways, and a virtual machine that is paused with its clock would have every task refused. Not built |
| **Keep the queue in the link's writer, and judge each message as it leaves** | Chosen |

The kernel now takes 16 KiB that it has not sent, and the writer waits for it after each 32 KiB. A task is dropped if its attempt is over, if it could no longer be listed, or if its lease has come into doubt.
The rest of a cancelled attempt's source is dropped too, so its cancel comes sooner. At most about 100 KiB and one round trip lie between the last look and the worker, unless TCP has to send it again.

## A mistake

A writer that waits for its peer must not count as the gateway's own lag, so the scheduler asks whether the socket is full. I asked through Go's write lock on the socket, which that very writer holds.
The scheduler would have stood still with it. My test had passed by a race, and I found it by reading, a quarter of an hour after it was merged.

## A worker that is starved

With two gateways, a ledger and 16 workers on three busy cores, the audit found tasks begun after their decision, and earned tickets void. In each that I opened, the worker had no CPU for 3 to 8 s.
The task had been sent in time, and was read late: one was read 1.2 s after its *cancel* had been sent. The audit has only the time of reading.
The voids were the gateway's doing. It ended a link whose worker had not answered a cancel in 4 s, and the result came a moment later.

That limit is now 8 s, which is what a book's margin before its draw leaves. It costs nothing else, since such a worker gets no work. Of two runs on two cores afterwards, one was clean.
The other, in which the lab itself ran 5 s late, still lost one ladder's pay with a link. That was probably the 3 s for which TCP may go unacknowledged, and a ban needs that limit.

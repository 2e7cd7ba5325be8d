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

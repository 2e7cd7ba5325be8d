# A task reaches its worker after its position is shown

**Found by** a check from outside: 100 of 174,884 tasks, in runs that paused and cut off workers and gateways. It times a task when its worker reads it.

**Cause, from reading.** An older entry says that a task which is cancelled in the gateway's queue is still sent. That is no longer so: the link's writer drops an attempt that is over, at the last moment. What is left is a task that was handed to the socket in time, and waited there or in a paused worker.

**No fix is possible.** Bytes that have been sent cannot be called back. P10 holds, since the gateway did not know when it sent them. The task's cancel is behind it on the same link, and its ticket is [charged only if a result comes](dead-gateway-charges-for-a-stalled-worker.md).

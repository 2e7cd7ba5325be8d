# The lab closed a far worker's link ahead of its last results

**Found by** a model's reading of the lab's code.

**Cause.** For a worker with a round trip, the lab held each message back for that long, but passed the end of its sending on at once. A worker that drains ends its sending right behind its last result.
So the record showed a result as sent, and the gateway never got it. `TestAFarWorkersLastMessageComesBeforeTheEndOfItsLink` confirmed that: the gateway read the end of the link, and no message.

**Cure.** The end waits in the same queue. No finding of P8 was traced to this, though it would make one.

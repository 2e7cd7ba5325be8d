# A channel whose account was dry got gaps and `broadcast.resumed` when it moved

**Found by** an outside test. An encoder stayed connected while each segment was refused for funds. After the move, viewers got four gaps and the webhook a resumption, though nothing was listed.

**Cause.** An ingest process sends a channel only to the gateways of its cell. It took "the channel is in another cell" for an outage, and offered the segment to those gateways until it was overdue, 8 s later. So an account that could pay would have lost those segments too.

My first guess was the finder's: a sender gives a refused segment's position to the next only if no gateway was unavailable for it, and that answer counted as unavailable. That is true, but mending it alone changed nothing. The process's log showed the 8 s.

**Fix.** On a route of one cell, that answer stands at once, and the segment goes again by a route of all cells. It starts no deadline, and its gateway is no longer the one that is asked to pay.

**Cost.** None.

**Tests.** `TestTheFirstSegmentAfterAMoveReachesTheNewCellAtOnceAndKeepsNoPosition` and `TestAGatewayOfAnotherCellReportsNoGap`.

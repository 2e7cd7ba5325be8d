# Acknowledged cancels

## The problem

A gateway cancelled a run, and then had to decide whether a result was still on its way. [Each earlier rule](unread-results.md) guessed that from its own end:
the link is read up to the cancel, or 2 s have passed since the gateway last lagged, or 4 s in any case. None of them can see the wire.

- With links short of bandwidth, a result waits in the worker's socket while the gateway's end looks idle. One run on real machines voided 253 earned tickets.
  In the lab, `sweep-bandwidth` with 30 channels gave about 200 such findings in 20 s, and `uneven-far-workers`, once its delay was real, 215.
- The same happened at the start of a one-way partition.
- The grace after a lag paid for any result, so a worker could fetch the rendition that replaced its own, and sign that.
- A link that was replaced, or closed for its backlog, threw away results that were already in the gateway's socket.

## The rule

The worker answers every cancel, and the link is ordered. So the answer says, with no clock, whether a result came first. A result is earned unless its
rendition was already listed. Then it may be a copy, and one is paid for every 20 on time. `lagGrace`, `voidAnyway` and the list of workers with open cancels went.

One timer is left, and it does not guess about pay. A cancel that is unanswered for 4 s ends the link. That bounds memory, and gets the void to the ledger before the draw.

| Choice | Taken | Why not the other |
|---|---|---|
| When a result came | When its receipt is read | The bytes can take seconds more on a narrow link, and a worker cannot sign a hash that it has yet to copy |
| When a rendition is listed | When the gateway learns the decision | Lodging, the copy and the commit come after the outputs are chosen, and can take seconds in an outage. Nothing can be copied meanwhile. A copier needs three trips in the time that the gateway needs one |
| Pay for a run that is cancelled on time, with no result | None; it was up to 2% of delivered work | It was a second allowance, and paid without a receipt. Sharing one allowance would have spent what honest late results need |
| After the 4 s | Read what the kernel holds, then reset | Waiting for what is still in flight keeps unsent tasks alive past a ban, and lets a withholder reach the draw with its ticket standing |

## Ending a link without losing what it holds

`wire.Conn.Abort` shuts the socket down in both directions, and does not close it. Linux still returns the bytes that it holds, and then the end. The reader goes through its
usual path, and only its exit tells the dispatcher that the link is gone. A failed write, a full backlog, an unanswered cancel and a newer link all use it.

A newer link waits for the older one's reader before it is welcomed. I had planned to keep runs by link in the dispatcher, so that two links could overlap. Waiting takes
a few lines, and about a millisecond unless the gateway is behind.

I first shut down only the reading side. The peer then learnt nothing until the reader had finished, which a test with no reader showed by hanging.

## Result

The 30-channel run fell from about 200 findings to 2. Both were results that a worker sent as its link was being aborted, and that never reached the gateway. In the one that I traced, the task had
spent 5 s in the gateway's send queue. A task that is cancelled before it leaves is still sent, and on a narrow link that feeds the collapse. That belongs to overload, and is not fixed here.

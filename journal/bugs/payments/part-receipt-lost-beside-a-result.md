# A worker lost a part's receipt, and with it its pay

**Found by** simulated runs with low latency and 30% of checks. 7 of 12 broke P8, each time for a 240p job of a worker with the lab's `collude` strategy.

**The wrong guess** was that the lab's cheat was at fault. It only made the bug common, by holding back each output's last packet, and only a cheat that never gets to cheat is judged by P8.
Runs with more colluders showed no void ticket, but broke P3 for honest workers: one had sent five part receipts, where its check had sent six for the same bytes.

**Cause.** A worker builds a `Progress` from its lowest rendition up, and takes each one's waiting receipts. If it then met a finished task while it had no bytes to send, it sent that result and dropped the message.
So a receipt was lost whenever its bytes had left before it was signed, and a higher rendition finished at that moment. A gateway takes each receipt for the task's next part, so the next one looked forged.

**Cure.** A message that has receipts is sent first, like one that has bytes. **Test.** `TestNoPartReceiptIsLostWhenAnotherTasksResultIsReadyWithIt`.

| 60 s, 8 channels, workers and the referee cut off by turns | Before | After |
|---|---|---|
| Runs that broke P8, with one colluder | 6 of 8 | 0 of 8 |
| Runs that broke P3 for a part, with two | 4 of 12 | 0 of 12 |

**The same runs showed a fault of the audit.** It knew the tasks of one assignment by their time, which two assignments can share on a simulated clock. One's trailer then went to the other's tasks, which seemed closed early (P10) or signed for another source (P3).
It now compares their channels too.

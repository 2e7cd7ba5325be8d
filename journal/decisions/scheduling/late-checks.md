# Checks of resent segments keep off workers that are catching up

**The problem.** With takeovers after 300 ms, `gateway-frozen` still missed 1,200 ms at p99.9 in two of three runs, and one had stalls.

**The cause.** A segment whose end went to two gateways is made whole, and twice. Its first copy goes to the best of 32 workers, but its check to a random one, so that no claim can attract checks.
In a record of 400 channels, a whole segment took 450 to 750 ms on most workers, and 900 to 1,200 ms on the few that got three or four within 200 ms. Those were then hedged, and a hedge that drew a referee took the wait past 2 s.

**The change.** Such a check passes over up to three workers that hold an attempt which began late. That is the gateway's own knowledge, and it ends only with the attempt.
Workers that look slow were already passed over, within the same three, so the most that colluders can gain is unchanged.

| Until listed, in ms | p99.9 | Longest | Stalls |
|---|---|---|---|
| 0855db6f, alone on 8 cores | 4,450; 4,280; 4,250 | 5,210; 5,010; one incomplete | 287; 127; 39 |
| With the change, in turn with those | 1,060; 940; 968 | 1,350; 1,410; 1,650 | 0; 0; 0 |
| 0855db6f, with two other scenarios on other cores | 5,430; 4,280; 4,310 | one incomplete; 4,810; 5,120 | 617; 127; 39 |
| Without the change, in turn with those | 1,680; 997; 1,440 | 2,630; 1,430; 2,100 | 94; 0; 0 |

The two halves of that table differ in their neighbours too. The change alone was timed in turn at 400 channels on four shared cores: the longest wait fell from 1,392, 1,584 and 1,784 ms to 1,194, 1,230 and 1,439.

**Not tried.** A referee's output waits for a running hedge even when two operators already agree. Without that wait, the two worst cases would have been 200 and 440 ms shorter.

# Behind the shipped cache, a frozen gateway stalled viewers for 7 s

A lead from a model-run test of the clients. It was [first put down as forced](../staff/leads-in-clients.md), from reading.

## How it showed

Three gateways served eight channels through `deploy/nginx.conf`, and one was stopped by a signal for 25 s. Viewers of four channels waited 8.2 to 9.1 s for their next segment, where 2 s is usual.

## The cause

nginx waited 7 s for every answer, because a blocking reload may be held for 6. Segments, proofs and plain reloads are answered at once. Even the plain reload by which the player tells a late segment from a dead gateway waited 7 s.

## The fix

Those requests go to a group of the same gateways that waits 1 s, and leaves a silent one out for 10 s. If two are silent, the request goes on as before.
A shorter wait in the existing group was not tried. An election in the ledger would then leave healthy gateways out for 30 s, and send their requests to the last group, which leaves out nobody, not even a frozen one.

The longest wait was then 3.1 s for a viewer that reloads plainly, and 3.6 s for one that does as the player does. Each figure is from one run.

## What stays

A blocking reload that is at a gateway when it freezes is held for 7 s, and so is one more every 30 s. nginx cannot tell it from one that is rightly held. The player gives it up after 2.5 s, but another that blocks may not.

## Test

`TestTheCacheWaitsLongOnlyForWhatAGatewayMayHold`, in `e2e`.

## Cost

The gateways are listed three times in the file. When all are slow, an answer comes up to 2 s later, and is asked for three times. A gateway that stalls for a second in mid-segment cuts that download short.

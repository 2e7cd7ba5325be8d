# Listed segments got 503 while starved gateways restarted

Found by the lab's audit, in one model-run test of a rolling restart. 250 of 734,696 fetches failed, and no allowance covered them.

## Repeating it

Four gateways restart 6 s apart, with 300 channels and 3,000 viewers, and everything on three cores. That gave 6 such fetches on `21d8135`, and 7 and 23 on later code. All were 503s, after 0.5 to 1.9 s, and nearly all of four channels.
Some came before the first restart, or long after the last. With 5,000 viewers the lab itself ran 3.6 s late, and its two findings were timeouts.

## The cause

I expected a copy that the restart had lost, or a read of the playlist group that timed out. So I printed every refusal of a segment or proof in the handler, for one run. There was no 503 among them.
That leaves the one other source, in `readers/door.go`: a new connection for a channel whose viewers already wait 250 ms for CPU is turned away. The restart only makes viewers dial again. No bytes were lost.

## What was tried

Judging a newcomer again when its refusal is due, in case the wait had been one burst, did not help: 11 and 3 such fetches, against 2 and 15 without it. The waits last seconds. It was taken out.

The refused fetches that I read were of proofs and of small segments. The queue never refuses an answer that small, since that saves nothing, and turning a connection away costs as much as serving it.
So a channel is now closed to newcomers only while a large answer waits for it. `TestNoNewcomerIsTurnedAwayFromACrowdWhoseAnswersAreAllSmall` shows that.
Two runs then had no such fetch, in 91,284 and 97,179. All six runs were on a machine whose other load varied.

## Still open

A gateway that has less CPU than its viewers ask for must refuse some or delay all. [Delaying all](readers.md) made viewers of other channels time out too. So a crowd for large segments still gets 503s, and is told to try another gateway.
`TestALargeListedSegmentIsServedThoughItsViewersWaitForCPU` is marked as failing. The audit still reports these, since it should not excuse them in a run that is meant to have enough.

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

## Large segments

A crowd for large segments still got 503s, even a viewer who would have waited, such as ffmpeg, which then skips the segment. I had held that a gateway must refuse some or delay all, and that [delaying all](../../decisions/overload/readers.md) makes other channels' viewers time out.
But what harmed those was the kernel's queue of connections, and a refusal is not the only way out of it.

- A crowded channel's newcomer is now accepted and held aside, where it was turned away. It goes on when the crowd has gone, or after 3 s. If it hangs up first it is closed, which costs less than the 503 did.
- An answer that waits is no longer refused. A plain connection that is dialled again costs about as much as a refusal, and over HTTP/2 a viewer gives up without dialling.
- That leaves HTTP/1.1 with TLS, where each viewer who hangs up needs a handshake, and [those cannot be told apart](tls-crowd.md). So an address that has hung up on such a wait is still refused. One that has not is never.

A gateway had one core, and a crowd that gives up after 2 s. A viewer of the same channel, from another address, fetched 40 segments and waited for each. One run of each, on a busy machine.

| Crowd | Its 503s before; now | Its longest wait now | Another channel's 100 fetches that took over 2 s, before; now |
|---|---|---|---|
| 9,900, plain | 38; 0 | 5.3 s | 0; 0 |
| 7,000, ECDSA | 34; 0 | 1.2 s | 0; 0 |
| 7,000, RSA | 40; 0 | 1.2 s | 29; 41, and 32 in a second run |

The lab's `crowd` ran in four pairs, on four cores that other programs also used. Every run is listed.

| | Findings of P9 | Incomplete | Failed, of about 5,000 requests outside the crowd | Wait p50, ms | The crowd loaded, thousands |
|---|---|---|---|---|---|
| Before | 0; 0; 0; 0 | 0; 0; 0; 0 | 213; 174; 471; 391 | 453; 292; 361; 391 | 5.4; 7.7; 7.2; 7.6 |
| Now | 1; 0; 0; 0 | 5; 0; 0; 0 | 616; 33; 32; 13 | 349; 138; 173; 142 | 7.2; 11.2; 10.3; 10.9 |

In the first of the new runs the gateways got 0.80 of their core, against 0.88 to 0.93 in all others, and the finding was a fetch that timed out after 2 s. I did not trace it further.

A model-run attempt to break this found that a connection that the full port closed passed for a hang-up. Of 1,000 patient viewers behind one address, where 660 fit, over 4,000 fetches got 503. The port now gives its own cause.
None then got 503, but a port that is too small closes those who wait: two runs on busy cores served 423 and 816 fetches, where two with the 503s had served 1,423 and 1,935.

## Tests

`TestALargeListedSegmentIsServedThoughItsViewersWaitForCPU`, `TestOnlyAViewerWhoWouldHangUpAndNeedAHandshakeIsRefused`, `TestAViewerWhoWaitsIsServedAmongEndlessRefusals`, `TestAViewerThatAFullPortClosesIsNotTakenForImpatient` and `TestACrowdsNewcomersWaitBehindEverybodyElseAndAreThenServed`, in `internal/gateway/readers`.

## Cost

A viewer of a crowded channel learns by its own timeout, and not after 0.4 s, that it should try another gateway. Those who wait keep their connections: 7,000 at a gateway in `crowd`, where there were 2,000, all within its limit on them.
So a port is full sooner. In one pair of runs with 2,000 viewers at a port for 1,320, it closed 120 blocking reloads of another channel, where it had closed 60.
By HTTPS each impatient viewer needs one more handshake before it is known. A patient one that shares its address is refused with it. The addresses take up to 3 MB.

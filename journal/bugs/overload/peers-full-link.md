# With one peer, a gateway took that peer's full link for its own

Found by [a model-run reading](../../decisions/tests-and-docs/second-reading.md), which held that nothing tells the two ends apart.

## How it showed

In the lab, one gateway of two could send only 20 Mbit/s, and had two RTMP channels of 6 Mbit/s. The other had no limit, and four such channels. It reported four times that its link was at its capacity, and none of its channels stayed whole.

## The cause

A gateway judges its link by the quicker of the copies that come and go, and by the packets that its machine sends again. With one peer, all copies that come cross that peer's uplink. On a shared machine, the packets may be any program's.

## The fix

The workers' lines cross the gateway's link and not the peer's. Once a second each that is in use is judged: it is clear if it lost no packet, and its round trip is within 10 ms of its shortest.
While most are clear, copies that come slowly do not count. Nor do packets sent again, unless every peer is silent.

| Added round trip on workers' lines, middle two thirds | ms |
|---|---|
| The gateway with no limit | 1 to 6 |
| Its narrow peer | 30 to 53 |
| Both gateways of `narrow-gateways` | 15 to 47 |

I first allowed the 40 ms that lanes allow for a delayed acknowledgement. A full link then often passed for clear.
Counting only the delay of the gateway's own segments was not tried: one whose downlink is full could then starve its neighbour's copies, [as it once did](../../decisions/overload/admission-yes-or-no.md).

All runs were on four busy cores.

| | The free gateway's channels that stayed whole, of 4 | Times at its capacity | Incomplete in `narrow-gateways`, of 280 |
|---|---|---|---|
| Before | 0 | 4 | 46 |
| Slow copies that come are left out | 3 | 2 | 49 |
| Packets sent again are too | 3; 4 | 2; 0 | 49 |

## What stays

The gateway's own copies need that peer's answers, and took up to 1 s. That delays its segments whoever's link it is, so it still counts. It may be why one of the last two runs was at its capacity, but I did not trace that run.
A gateway with no work, or with mostly lossy workers, has no witness, and judges as before.

## Tests

`TestAPeersFullUplinkIsNotTakenForOnesOwn` in `internal/gateway/admission`, and `TestTheLinkIsClearOnlyIfMostLinesInUseAre` in `internal/gateway/fleet`.

## Cost

One more system call a second for each worker. If most workers reach a gateway by another interface than its peers, it learns of a full downlink only from the copies that it sends.

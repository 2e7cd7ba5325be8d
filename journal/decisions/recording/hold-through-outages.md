# A recording's viewers wait out an outage

## The problem

Only [a live recording's owner](one-recorder-shows-the-end.md) may say where it ends. A gateway gave it 6 s, and then answered 503. Pausing both recorders for 5 s was enough, and so was an outage of the ledger.
ffmpeg quits at a playlist's first 503, and skips a segment that gets one.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Answer with the last playlist that this gateway passed on | Another gateway may have passed on a longer one, and a takedown would not reach it |
| Raise the 6 s | Each waiting request dials three recorders twice a second. Ten thousand viewers would make 60,000 dials a second at a gateway that also lists segments |
| **Hold the request, and let one probe wait for each recording** | Taken |

## The decision

A request for a playlist or a segment that has failed for 6 s joins its recording's probe, which asks for the manifest. When that answers, the request starts again, so it sees any takedown.
A segment gets one such retry, since a name that the recording lacks might be held for an hour. Manifests, pages and proofs are not held: only our own player and `verify` read them.
Held requests may take a quarter of a gateway's connections. A gateway that is stopping, or is cut off from the ledger alone, lets them go with 503.

nginx counts a read that passes 7 s as a gateway's failure, and leaves that gateway out for 30 s, for live video too. So its first try sends `Prefer: wait=6`, and gets the 503 as before. Its later tries go through a group that leaves no gateway out.

## How it is tested

Two real ffmpeg viewers, one at a gateway and one behind the shipped nginx, follow a live recording while both recorders are paused for 14 s, and then two of three ledger nodes. Both must decode exactly the finished recording's pictures, and nginx must leave no gateway out.
On a simulated clock, 300 requests that are held for a minute make under 12 calls beyond their own first tries.

## What it costs

A gateway that alone could not reach the owner held a viewer whom another could serve, [until it learnt to tell](../../bugs/recording/viewer-held-without-end.md).

# When a publisher leaves a gateway

Replaced in part by [takeovers](takeovers.md).

**Problem.** A paused or cut-off gateway closes no connection, and must cost about a second. A healthy one may take 4 s over a
segment, and an upload may be slow. No timeout on the reply tells these apart.

This page is about a segment that is sent whole. [One that is still arriving](streaming-push.md) adds two rules.

## Options

| Sign of life | Why, or why not |
|---|---|
| A timeout on the reply | Not built: it must exceed 4 s, which leaves no time to resend within the 6 s. |
| An acknowledgement when the position opens | Not built: a write for every segment, and blind to a pause after it. |
| `102 Processing` from 500 ms, every 250 ms; leave after 800 ms of silence | Chosen. A segment that takes 400 ms costs nothing extra. It later became every 500 ms, with [a wait that grows](../overload/falling-behind.md). |

The gateway sends it only while the body is arriving or once the position is open, so one that cannot reach the ledger is left too.
The first request stays open beside the resend, and the first answer wins, so a false suspicion costs work but no time.

On a fake clock (`internal/publisher/sender_test.go`), with 400 ms of work: a paused or cut-off gateway makes that 1.2 s, and
neither 4.4 s of work nor an upload of 3 s causes a resend. The first version took 1.7 s when cut off, because a body that had
long since arrived still counted as progress once.

## Age

A request says how old its segment is. That is not enough: it may then lie for 15 s in a paused gateway's socket, and look new
when the gateway wakes. So replies carry the gateway's monotonic clock, and the publisher states the moment of ingest on that clock,
erring early. The gateway takes the older of the two. At first, a publisher with no reading of a gateway's clock was believed on
its age alone, on the guess that this took two faults. But every failover is such a first contact, and the lab's audit saw segments listed
up to 8.4 s after ingest. A gateway now refuses a segment without a reading, and a failover costs one more round trip to get it.

## Refused segments

A refusal for funds or overload leaves the position unopened. Skipping it would list a gap for each once funds return, and
hls.js shuns a rendition after a gap. The next segment takes the same position, with a discontinuity.

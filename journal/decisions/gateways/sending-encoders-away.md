# Sending encoders away, and declaring gaps early

Replaced in part by [positions](../ledger/positions.md).

Code: `internal/gateway/failover.go` and `readiness.go`, `internal/ingest/overdue.go`, and `skip` in `internal/ledger/playlist`.

## The problem

A gateway that was cut from the ledger kept its encoders, and refused each segment in turn. An RTMP or SRT encoder saw
a working connection, so its channel froze for the whole cut while other gateways were healthy.

After any outage, finished segments waited behind positions that no gateway had opened. The playlist group knew only that
those were older than the next one that it saw, so it settled them at that one's deadline, up to 6 s later.

## When to let an encoder go

Dropping an encoder is not free. Plain ffmpeg exits and does not return, and others try a fixed number of times.

| Option | Judgement |
|---|---|
| After a fixed time without the ledger | When the whole ledger is down, every encoder in the network is dropped and refused everywhere. Those that survive all start again at once. |
| Ask the ledger nodes whether they have a leader | It tells a lost quorum from a cut only while some node answers. Silence from all of them could be either. |
| Add health to the pings between stores | No new request, but the store would carry the state of three other packages, at one sample a second. |
| **Ask up to three other gateways, only while in trouble** | Chosen. It answers the real question, which is whether the encoder would do better elsewhere. It costs nothing in good times. |

Both sides use the same quick test: a playlist leader heard within 500 ms, the money group within 1 s, a peer that answers, and a worker.
An election fails it at all gateways alike, so nobody is better off. Encoders go once another gateway has passed it for 2 s while this one has not.

Two cases needed more.

- **Recovery is uneven.** After a shared outage, one gateway may redial seconds later than another, and would drop its encoders just
  before it recovered. Time in shared trouble is therefore added to the wait, up to 4 s.
- **Nobody answers.** A gateway with two or more silent peers assumes that it is the one cut off. With a single silent peer and a
  healthy ledger it keeps its encoders, since that peer has nobody to take its copies either. The guess is wrong when all the other
  gateways have died: the encoders are refused until the ledger marks those absent, after 30 s. Nothing could be listed in that time.

## Who declares the gap

| Option | Judgement |
|---|---|
| The group infers that each missing position is one duration older than the next | Untrue of uploads that come in a burst, so it would give up young segments. |
| The group gaps a fenced broadcast's open positions | Their gateway may still list them, with work that is paid for. Unopened ones were already gapped at the fence. |
| The sender reports each segment that it gives up | It needs a request of its own, retried through the same outage. |
| **The next segment names the last unanswered position that is over 6 s old** | Chosen. It is P2's own rule, with the one fact that the group lacked. It costs one more command, only after a loss. |

That left a race: a position at 5.9 s is not overdue when its successor opens, and its sender used to stop trying at 5 s. So the last
try now begins after 6 s. It buys nothing, and makes the gap at once.

## Figures

Real processes on one machine: three ledger nodes, two gateways, the built-in engine, and three runs of each case. A relay silences the links.
ffmpeg is restarted at the other gateway when it exits, and the uploader moves at its first 503. The freeze is the longest time between two new
segments at the healthy gateway, which is 2 s with no fault.

| Fault, for 15 s | Encoder | Freeze before | Freeze after |
|---|---|---|---|
| One gateway is cut from the ledger | RTMP | 18.2 to 20.0 s | 5.7 to 6.0 s |
| | SRT | 18.2 to 20.0 s | 5.9 to 6.2 s |
| | HTTP | 8.3 to 8.4 s | 4.4 to 6.3 s |
| | Publisher | 2.8 s | 2.8 s |
| Every ledger node is paused, and the uploader stays | RTMP, SRT | 16.2 to 18.0 s | 15.6 to 16.9 s, none dropped |
| | HTTP | 22.0 s | 16.3 to 18.3 s |
| The money group's leader is paused | All | 2.0 to 2.2 s | 2.0 to 2.2 s, none dropped |

Encoders were dropped 2.3 to 2.8 s into the cut. A segment sent after an overdue one that never arrived was shown after 6.03 s before, and at once after.

The freeze that is left after a cut is 2.5 s to decide, the encoder's reconnection, its first 2 s of video, and the part of a segment that was lost before the cut.
A publisher never had the problem, since it chooses its own gateway.

## A silent cut from the workers

That last sentence was wrong for one fault. A gateway had workers for as long as it had links, and TCP takes 3 s to give one up. So encoders left after 5.5 s.
A publisher did not leave at all, since the gateway's signs of life went on until its segment was a gap.

| Option | Judgement |
|---|---|
| Give links up sooner | A full link would lose its results. |
| Wait until every worker has stalled | An idle worker stalls only once it is tried, so the time grows with the fleet. |
| Ping all the time | It costs most where nothing happens. |
| **After a stall, if no worker is heard, ping them all** | Chosen. With no answer in 500 ms, the gateway says that it has no workers. |

A gateway that is asked for its readiness calls the roll too. Otherwise an idle one would look healthy while the whole fleet is frozen, and would be sent everyone.
Publishers are let go once another gateway has been better off for 1 s, and only for segments whose workers have not finished. So nothing is bought again
where no gateway could do better. The 2 s that encoders get would be too long, since the scheduler can give a segment up 3 s after its end.

With each node in a network namespace and six cuts of 11 s, publishers had no gap and waited at most 2.9 s, where they had lost up to three segments a cut.
RTMP encoders were dropped after 2.7 to 2.9 s, with two gaps where there had been four.

Letting go of the segments in hand broke P10, so it was taken out, and the publishers' figures above no longer hold. In `one-way`, workers make those
segments all the same, and the next gateway bought them again: 17 of 17 runs failed the audit, one with 131 cases. A gateway now refuses only new segments.
That passes 16 of 16 runs, with 4 to 12 gaps in 224 segments where letting go had none. Having both needs the first gateway to cancel its tasks when it lets go.

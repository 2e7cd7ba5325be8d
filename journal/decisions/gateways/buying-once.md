# Buying each rendition once

Code: `internal/gateway/submission.go` and `pipeline.go`.

## The problem

Each call of `Submit` was a whole attempt: open, transcode, lodge, copy, commit. When a late step failed, the outputs were
dropped and the caller tried again from the top. Every 700 ms a waiting segment also asked whether *all* playlist groups were in reach,
and gave up if not, with its jobs still running.

Tests on real processes counted the first attempts that a gateway sent for one segment of four renditions.

| Fault | Before | After |
|---|---|---|
| The ledger is paused for 3.6 s as the outputs arrive | 8 | 4 |
| Another channel's playlist group is out of reach, and the job takes 1.5 s | 8 | 4 |

The count grows with the length of the job, since each 700 ms began another purchase.

## Options

| Option | Judgement |
|---|---|
| Cache outputs by source, and let the caller's retry find them | It needs its own bound and expiry. A retry that comes while the jobs run must join them as well, so it is two mechanisms. Outputs are lost if no retry comes. |
| Never return until the position is decided | One mechanism, but a publisher would stay with a gateway that is cut off, and lose a segment that another could list. |
| **One goroutine for each source, which callers join and may leave** | Chosen. |

The goroutine retries lodging, the copy and the commit until the segment is 6 s old. That removes the need for a cache. While
it runs, a repeat joins it. Once it has ended, the position is decided or overdue, so a repeat gets its answer from `Open` and buys nothing.
Its memory is the source's share of the gateway's budget and the room reserved for the outputs, for at most 10 s.

A publisher is let go when the gateway cannot list the channel, or 2.5 s after the outputs came. The goroutine carries on, in case
the publisher finds nothing better.

It is not free. With 800 channels on two gateways, in two runs of each build, gateway CPU went from 0.87 and 0.88 cores to 0.89 and 0.93. Waits did not rise.

## Starting, and giving up

No work starts before the playlist group has answered `Open`, nor once the money group has been silent for 1 s, or every peer has left a
request unanswered for about 0.7 s. Work that starts before a cut shows can be wasted, which is at most one segment of a channel.

The first version waited 2.5 s for both, so as to ride out an election. The audit found segments begun 3 s after a gateway had lost all its peers.
That patience is right for work in hand, and wrong for work not begun: a refused segment is simply sent again.

The first plan was to abandon the jobs whenever the group was out of reach. But in an outage of the whole ledger that ends within the 6 s, the
segment would then be lost or bought again. So jobs are abandoned only when [other gateways are known to be better off](sending-encoders-away.md).
A publisher's incomplete outputs are then dropped, or they could beat the whole ladder that the next gateway is making.

## Resent segments

A second gateway used to sample a resent segment afresh. A cheat that was caught at the first could be believed at the second.

| How the group could tell a resend | Judgement |
|---|---|
| From the leader's record of who is working on a position | A new leader has none. |
| By comparing the opener's clock reading with the stored one | It spares a retried `Open`. But if another gateway opened in between, the retry passes as a first send, and so does a second purchase at the same gateway. |
| **The position was already open when the command was applied** | Chosen. It needs no new state, and cannot err on the unsafe side. |

The cost is a needless check when an `Open` commits and its answer is lost, which takes a change of leader within that round trip.
The gateway makes its own refusals before it opens, so that a refused segment is still a first send when it returns.

[Leases](../ledger/leases.md) later closed the other half: the first gateway could still list what the second one's check rejected.

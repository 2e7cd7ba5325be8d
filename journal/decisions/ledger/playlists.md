# Playlists: order and the 6 s rule without wall clocks

Code: `internal/ledger/playlist` (the state machine) and `internal/ledger/playlink` (its link).
Reads and batching are in [playlist-reads.md](playlist-reads.md).

## The problem

A segment must not be listed once it is 6 s old (P2). Between its ingest and the decision, the gateway may
pause, its request may wait in a socket, the leader may change, and the publisher may resend it to a second
gateway, for which it is new. Yet a failover should lose no segment that is still young.

## Options

The first three were rejected on paper, each by a counter-example that is now a test.

| Option | Where it fails | Test |
|---|---|---|
| The request carries an age | The age does not grow while the request waits in a buffer. | `TestAPausedGatewayDecidesLate` |
| Also, the leader times each position from when it applied the open | A new leader applied it late, or replayed it after a restart. That bounds the age from below, and listing needs a bound from above. | `TestTheWholeClusterRestarts` |
| The gateway converts the ingest time to the current leader's clock | Sound for one gateway. After an election, a second gateway's request says nothing of the first ingest, so the new leader must trust it or give up the segment. | `TestTimeCountsAcrossAnElection`, `TestLosingTheLeaderLosesNothing` |
| **The log keeps the ingest time on the gateway's clock, and every node bounds every gateway's clock** | Chosen. It adds 20 bytes to a command. | All of the above |

## How it works

Each node's beat carries its monotonic clock, and the gateway echoes each with its own. If the gateway
read `g` after the node read `n`, then at node time `t` it reads at most `g + (t - n)`, plus 0.5% for drift.
Delay only raises that bound. Followers keep it too, so it outlives both the leader and the gateway.

The group's clock is in the log. It keeps real time during an *epoch*: one leader, with no stall over 1 s and
no lost proposal. Between epochs it stands still, so an outage expires no entries and no bytes. An epoch's first
entry lists the bounds on all gateway clocks, and the machine works out each open position's deadline again.
Entries of any other epoch are void, which disposes of a batch that was stamped before a pause and proposed after it.

If the leader does not know a position's clock (it restarted, and that gateway is gone), the position waits 2 s
for the gateway to connect and is then a gap. No other gateway can list it.

## Smaller decisions

- **Skipped positions.** A position's deadline settles all before it. The last of a run that never arrived is marked
  as a discontinuity, since nobody knows what it did to the timestamps.
- **One change a segment.** When an entry is appended, those that would not last 1.5 durations more leave with it,
  down to three. A steady channel then pushes and renders once per segment, where exact expiry would do so twice.
- **Silence.** After 60 s of the group's clock without an open, viewers see the end. The same broadcast may resume:
  a refusal would look to its publisher like another encoder's takeover.
- **A new broadcast** withdraws the end, and continues the positions after a discontinuity.

## Figures

`go test -bench . ./internal/ledger/playlist`, on one core of a shared AMD EPYC, with 1,500 channels and a 30 s window:

| | |
|---|---|
| Decode and apply one segment's open and decide | 4.8 µs |
| A tick with nothing due | 15 ns |
| A snapshot | 14 MB; [it no longer stops its group](ledger-memory.md) |

From a fault to the next listing, in one run of `TestLosingTheLeaderLosesNothing` (three nodes on loopback):
40 ms for a leader that stops in good order, and 472 to 511 ms for one that is killed, cut off or paused.
Gateways detect nothing themselves: they follow the highest term that any node claims.

## What went wrong

- Fuzzing found a panic on a damaged snapshot: a failed check in decoding did not stop the view from being built.
- The first client gave up only when the leader fell silent. One that was heard but never answered would have
  held callers until their own deadlines.
- Of four deliberately broken builds, two passed the tests on real nodes at first. One took a failed barrier for a good
  one; the test read only after the old leader had stepped down. The other let a resend restart the 6 s; the test
  resent only after the gap, and a later position hid the fault. Both builds now fail.

## Limits

- The age is judged when the entry is proposed. A listing that was in time can commit late, if the group loses its
  majority just then. It is never shown as a gap first.
- The 6 s run from the first open that commits. If a gateway dies before that, they run from the ingest time that the resend states.
- A machine that is suspended stops its monotonic clock. A position that is already open is still timed by the
  leader, but one that was not yet opened will look younger than it is.

## A takeover and the last lease

A live channel nearly always has a leased position, whose segment is still arriving. At first a fence gave that lease 1 s and then made a gap of it.
So a second encoder left a gap where the release had left none: 2 of 7 positions in the test of encoders that replace each other.

| Option | Verdict |
|---|---|
| Let the fenced broadcast finish the segment | A frozen encoder never does, and would hold the new broadcast up for 8 s |
| Give back every lease | The one before the last is whole and about to be listed |
| Give back the last lease, and keep 1 s for any before it | Chosen. Its position was never shown, so the new broadcast starts there |

The cost: a last segment that has ended, with none after it, is refused if the fence comes before its Open or Decide. That is at most 300 ms.
